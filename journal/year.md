# The year in fast motion

## How time passes

Retentions on the tablet and in the cloud are guarded by the monotonic clock, so a faked calendar
expires nothing. The trial instead shortens every retention to match a week of half a minute. The
tablet is a process of its own, since its heap can't be told from a node's within one.

Shortening misled me once: a retrain seemed to cost 14.5 MB. The tablet had spent six minutes on upkeep,
which was longer than the shortened life of packs, so it had to compare every cell. Packs now last longer.

## What it found

Each run was on the code of its hour, on a machine with a load average of 40 to 120.

| Run | Recall | Heap |
| --- | --- | --- |
| 2M, 6 weeks | 0.958 to 0.981 | 171 to 210 MB |
| 2M, 16 weeks, with a cap on a query's work | 0.948 in week 1, **0.927** in week 5 | 78 to 124 MB |
| 500,000, 52 weeks, with the cap relaxed | 0.955 to 0.991, and p50 tripled by week 39 | 34 to 73 MB |
| 2M, the index alone, week 30 | **0.929** | |
| 2M, 52 weeks, after all that follows (`14ca95d`) | 0.958 or more, but **0.9499** on a fresh build | 52 to 100 MB |

**The tripled p50** was a regroup that came too late: [regroup.md](regroup.md).

**The heap** was no leak, though I looked for one in anchors and dead rows. With 104 MB resident, glibc had
56 MB in use, and one `malloc_trim` gave back 30 MB. Over 12 weeks of a smaller run the bytes in use stayed at
about 27 MB, while each of eight threads' arenas crept up to its own high-water mark. A device now trims after
its upkeep, and the trial gives the tablet its four cores, and so two such threads.

**Recall** broke twice on queries about a topic that has only just appeared, whose neighbours lie all over
the index. At first the cap on work gave up on them. The second time, better leaves made it worse: a query found
two to six of its topic's records at once, nothing for a while, and stopped with a tenth hit no nearer than
chance. A search now goes on for as long as chance alone predicts better rows, which gave 0.981.

It broke a third time on the *fresh* build of week 39: 0.9499 in the year, and 0.935 after the next changes
to search. Stored rows are mostly easy, so calibration chose a cap of a few thousand codes. It cut short the
queries on topics of 10 to 40 records, whose hits are nearer than chance, but not by much. On that tablet:

| Change | Recall | Codes at p99 on 2M text |
| --- | ---: | ---: |
| none | 0.935 | 11,300 |
| undoing the last change to the rule, which I had blamed | 0.936 | |
| no allowance in the watch, or half as much reach again | 0.935 | |
| giving up on a walk at 8 times the cap, not 2 | 0.950 | 11,300 |
| … and 8 times the cap while chance predicts over 0.001 hits (chosen) | **0.966** | 12,100 |
| … over 0.0001 | 0.968 | 14,800 |
| … over 0.000001 | 0.973 | 32,400 |

That cost far queries their thorough walk, straight after a sync: 0.951, from 0.968. A walk is now marked as lost
at twice the cap, as before, but runs on to eight times. That gave 0.968 there, and 0.976 on this tablet.

**p99** is that of queries on the smallest topics, and a fresh build has it too: they have fewer than ten real neighbours, so
the rest can be anywhere. Plotting the first topics' p99 as well separates the index's age from the data's
difficulty. Seeding tiny leaves at the strays would gather topics of 10 to 30 records. It was not built, since
topics of fewer still make up over 1% of queries, and p99 wouldn't move.

## The heap, profiled

In that year the heap's weekly peak rose from 76 MB to 99.8, also in weeks with no regroup of the region. A counting allocator in
the tablet, which kept a backtrace of each week's peak, found two causes and no leak.

- **The peak** was rows joining the captures' leaves: 12 MB of their points, and up to 1,024 new bases of 20 KB at once. It grew with the
  number of leaves. Now 128 are made at a time, and a leaf's rows are decoded only as it is written.
- **The idle heap** held 9 to 16 MB of searches' scratch. Each thread kept what its longest search had needed, and
  calibration's trials can scan the whole index.

Each blob also had a small allocation of its own, which I suspected of pinning pages. It is gone, but was not measured alone.
And some idle readings were up to 9 MB too high, because the trial took them before the tablet's trim.

2M records, with 100 queries a week, on a 32-core EPYC VM that was shared with other work. MB in week 6, and at worst after it:

| Design | Weeks run | Idle | Peak | In use when idle |
| --- | ---: | --- | --- | --- |
| before (the full year, on a Xeon) | 52 | 52, 60 | 76, 99.8 | |
| fewer bases at once | 23 | 39 (week 7), 44 | 76, 85 | 25, 30 |
| and scratch freed after any search or trial of over 131,072 codes | 17 | 32, 37 | 66, 74 | 13, 14 |

Freeing it after searches alone saved little, so only calibration does that now. The 37 is the week of the region's regroup, and other weeks have 34 at most. So the heap is far smaller, but its worst week is still
12 to 15% over week 6. What is in use peaks at about 30 MB, or 46 in a regroup. The rest is holes in the two index threads' arenas, which are
touched again between trims. Keeping a regroup's members in a few large blocks, outside the arenas, was not tried.

## The year on 0.1.0

All 52 weeks at `80e5152`, on that EPYC VM, are in [recall.md](../docs/recall.md#over-a-year). The least recall rose from 0.958 to
0.967, and the fresh build of week 39 from 0.9499 to 0.971. The worst heap fell from 60 MB to 38 when idle, and from 99.8 to 82 at its peak.

The short runs above promised too much: the worst week is 36% over week 6 when idle, and 19% at the peak, not 12 to 15%. Week 6 was lower
than in those runs, at 28 MB. The heap steps up at the first regroup and then creeps: weeks 7 to 19 average 31.5 MB when idle, and weeks 40
to 52 average 34.5. Fresh builds have 32 to 34. One year can't tell whether the creep stops.

The load average fell from about 50 to 11 as other trials ended, so the fall in p99 over the year is partly the machine's.
