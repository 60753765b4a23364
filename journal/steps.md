# How a tablet is taken from one version to another

## The problem

A region publishes up to 2,400 versions a day. A tablet that was away for three days must not take
thousands of packs, each with a poll, over a link with cuts. And 133 tablets of one region should
not each make the cloud build and store megabytes of their own.

## Options

**A tower of merged packs, aligned to powers of two.** Everything is shared, but a gap of 7,200
versions takes about 13 steps, and every pack is stored 13 times. Dropped on paper.

**One difference, from the tablet's version to the head.** The fewest bytes, but nothing is shared,
a step has no bound, and each reads thousands of scattered blocks. Dropped on paper.

**Merge on demand, between milestones.** Chosen. Each version's pack is one entry of a sorted tree,
so any span is one range read. Steps end where the total size of all packs passes a round number.

My first rule guessed from that total whether a version was a milestone, and didn't count an epoch's
ends as milestones. In a test of 1,000 versions with an epoch among them, it took 7 steps. Recording
the milestones in the links, and going straight to an epoch's end, takes 5: the tablet's own, to
the end of the epoch, the epoch, to the last milestone, and the rest.

## Several epochs at once

A jump needs each record's cell in the tablet's old epoch. Old codes would cost 0.7 GB an epoch, and
would keep deleted records alive. The old catalog holds only hashes, at about 20 bytes a record, so
that is kept. The cloud replays the packs on it as a tablet would, and notes where each record began.

A jump saves one list of moves for each epoch skipped. A week's inserts take several times as much
and can't be skipped, so it is a modest gain.

## Deletes behind shared captures

Packs apply in order, so in a region that shares, a delete waits behind the inserts before it.

**Let deletes overtake.** Rejected. A tablet that showed the delete of version V+1 without the inserts
of V would answer from a partial delta. Nor can the cloud put the delete first, since any version
that it names must cover the captures that it has confirmed.

**Keep the order, and warn early.** Chosen. A real device and node on a virtual clock, with a link of
200 kbps and no cuts, took 20 minutes of captures of about 455 bytes and 80 deletes at each rate:

| Captures a second | Share of the link | A delete arrives: median, worst | Backlog at the end |
| --- | --- | --- | --- |
| 0 | 0 | 3 s, 7 s | 0 |
| 12 | 22% | 5 s, 12 s | 0 |
| 25 | 46% | 11 s, 19 s | 0.1 MB |
| 37 | 67% | 18 s, 31 s | 0.2 MB |
| 45 | 81% | 37 s, 57 s | 0.6 MB |
| 50 | 90% | 66 s, 107 s | 1.3 MB |

So the warning at 25% comes while deletes take seconds. But it looks at a mean over six hours, so that
a shift change doesn't trip it, and a sudden 150% would take an hour to show. A second warning
therefore looks at the tablets' own backlogs. `cellsync fleet share` measures the same with real processes.

## Catching up while a region grows

In a region that shares, 60 tablets that reconnected together took 160 s to catch up at p99, against 90 s where captures are held. A catch-up is four
or five steps, and the last one led to the head *of that moment*. So it carried a minute of everyone's captures: 3.4 MB in all instead of 1.9.

| Option | Verdict |
| --- | --- |
| Small steps near the head | Not built. A poll for each 256 KB would cost every catch-up about a tenth. |
| **The poll names the head that the tablet first heard of, and steps end there** | 87 s at p99, and 1.9 MB. Tablets still share all but their last small step. |

What is shared before a tablet's first poll still counts as its backlog. A restart forgets the goal.

## The sizes that were kept

| The tablet | Its step |
| --- | --- |
| is behind | One pack of about 4 MB at most, merged from those in between. A pack that crosses epochs may have 32 MB. |
| has nothing, or needs packs that are gone or too large | It compares its cells with the newest version's. |
| is damaged | It compares its cells with those of its own version, if that is still kept. |
| holds a version that the cloud doesn't know | None, until an operator runs `cellsync restore`. |

Steps end at the versions where the total size of the region's packs passes a multiple of 256 KB. So a tablet's first pack is small and its own, and it shares the large ones with other tablets.
