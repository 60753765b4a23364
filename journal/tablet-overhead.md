# What a tablet pays beyond its index

## The problem
In a shift change a full tablet's search took twice as long as its index's alone, and the tablet read 350 to 390 MB from its disk. As the index's own
work fell to a quarter, that rest would have become most of the p99.

Unless a figure says otherwise, it is from a kept folder of 2M generated vectors with payloads and 15,000 captures, searched over HTTP some 3 ms apart under the cap.
It had four cores of a Xeon VM whose other 28 were overloaded, and whose host took up to a fifth of the time. Each is one run. Medians and counts can be trusted, and tails hardly.

## Where the bytes went
`perf record -e filemap:mm_filemap_add_to_page_cache` through whole runs of `--preset short`, by thread and kind of file:

| Who read what, MB | Before | After the changes to the cache |
| --- | ---: | ---: |
| The install, from the key table, in four passes | 188 | 191 |
| Uploads, from the capture log | 27 | 27 |
| Searches, from the filters' shards | 114 | 6 |
| Searches, from payloads | 93 | 132 |

So most of the 390 MB was never the searches'. The install evicts the table as it goes, and it was left alone. The first run also lost its payloads to other programs
for a while. In the second the leaves had grown from 201 MB to 235, and more searches got through.

## Checks at first read
The first filtered search hashed every shard, which is 110 MB, though it needed about 1. That took 240 to 375 ms and pushed the payloads out, and searches brought them back
a page at a time for the rest of the shift change. Upkeep now makes the first checks, and evicts each shard afterwards. The worst of the first 200 searches took 16 to 54 ms.

## Payloads don't fit
Codes take 623 MB, leaves 235, small files 12 and the heap 26 to 52. That leaves 50 to 80 for 124 MB of payloads, so about half of the hits come from the disk.

| Tried | Outcome |
| --- | --- |
| zstd at levels 5 to 13, other dictionary sizes and match lengths | 55 bytes a record become 49 to 51, for three times the processor time. Sentences gain at most 4 of 79. |
| Compressing 16 records together, in a script | 38 to 42 bytes, which saves 35 MB and still doesn't fit. It needs a new format, and a flipped bit would take 16 records. |
| Touching the payloads that fit, like codes ("Keep as many payloads in memory as fit, and the leaves of a region that is arriving") | Worse. With every page active, the kernel took huge pages of codes: 1,219 major faults in 1,500 searches. That run had also just had its cap lowered. |
| Leaving them untouched, loading them again at commits, and evicting the pages of past hits (chosen) | No search read a code or a leaf from the disk in a whole shift change. |

A miss then had to be made cheap. Asking for a page costs its thread about 25 µs in a VM, and the page comes 150 µs later.

| µs spent on payloads | An easy query | A median one |
| --- | ---: | ---: |
| All are in memory | 40 | 47 |
| A third are on the disk, and are asked for at the end or after 50,000 codes | 246 | 287 |
| The threads share that | 255 | 301 |
| They ask after every round, for the best hits so far (chosen) | 143 | 229 |

Sharing alone gained nothing that could be measured for misses, and took hits that are in memory from 65 µs to 40. Asking early reads 7% more pages.

That mends the median, and not the tail. Nearly every search still waits for the disk, so a disk's slow requests become slow searches. On commit 0ea5c2f4, while other programs
used the same disk, unfiltered searches had a p50 of 1.9 ms and a p99 of 25 under the cap, and 1.4 and 6.9 with memory to spare. Only about 60 MB less of leaves, heap or payloads would end that.
Compressing by groups would give 35 of them, and the heap that a first download leaves behind about 10.

## Helpers
A helper used to look for work for 200 µs and to yield as it did. A trace of the scheduler beside other work showed two faults. A yield gave the core away for a whole time slice.
And Linux, finding no idle core, woke all three helpers on one.

| Design, beside two busy threads of low priority | p50, ms | p99, ms |
| --- | ---: | ---: |
| Helpers yield, and run anywhere | 5.9 | 11.2 |
| They never yield, and each keeps to cores of its own (chosen) | 3.6 | 9.0 |
| They also ask for a short time slice, so that they preempt as they wake | 3.5 | 9.4 |

With no busy thread the first two both have a p50 of 3.7 to 3.8 ms. A helper that only slept when it found a teammate on its core ("Keep a search's helpers awake until it ends, and no longer")
stayed on that core for good. Helpers now also stay awake for as long as their search runs, and sleep as soon as it ends.

Keeping to a core has a cost: a helper that is preempted in a job can't move to the core of the caller that waits for it. So the caller now watches its helpers' processor time, and
moves one that has stopped onto its own core. These are made-up searches of busy loops beside two threads of low priority, two runs each:

| 97th percentile, ms | The helper stays | It is lent the core |
| --- | --- | --- |
| Searches of 1 ms | 1.3, 1.3 | 1.3, 1.3 |
| Searches of 3.3 ms, which outlast a time slice, as they would on a tablet's cores | 7.4, 7.3 | 4.0, 4.9 |

A still lower priority for background threads would make such preemptions rarer. It was not tried, since a busy app would starve installs seven times as much.

## Smaller things
| Change | Gain |
| --- | --- |
| The captures' index is scanned in one shared pass, with no rounds of its own. | 124 µs become 81 |
| One batch in 32 counts its disk reads, until some are seen. | About 300 system calls fewer in a hard query. It was not timed alone. |
| Searches pass their scratch memory on, where each connection's thread kept its own. | 7 MB of heap for each thread that no longer has any |
| A thread looks for a free job without writing to shared memory. | Not timed alone |

`malloc_trim`, huge pages and the memtable were suspects too. With payloads in memory, there is about one minor fault in four searches. Over nine tenths of the cache is in huge pages, and the memtable takes 8 µs.

## A reassignment
The arriving region used to get memory last, though every search scans all of its leaves. It also waited for its rebuild before the old region went, which made no search quicker.
Its leaves now have their usual turn, and it doesn't wait if the two regions don't fit.

`trials work --cases reassign --vectors 1000000 --memory-mb 540`, with the node on the same four cores, then had a p99 of 26 ms during the download and 7.5 during the rebuild.
The old code was not run at that size, so the gain is not measured, and 15 ms is missed. The slowest searches spend 12 to 34 ms on the new region's leaves, where the median spends 1 to 3.
My guess is that those leaves get evicted: a download runs no warming, so they never lose their random advice. The next slowest spend 10 to 14 ms on codes from the disk.

## Under 512 MB
With the new stop rule, no kind or filter reads over 690 pages at p99. An idle disk [served 900](page-cache.md#under-512-mb-for-020) in 15 ms. This busy one took 65 to 150 µs a page, and p99 was 41 and 74 ms in two runs.
A profile shows the helpers waiting, and no cost of reclaiming that would explain it.

## On an idle machine

With all of the changes to search, the main job's p50 fell from 2.8 to 0.8 ms, and its p99 from 6.3 to 3.1. But the quickest kinds now have the longest tail: held-out queries and filters of 0.01% both have a p99 of 3.7 ms,
where the latter had under 2.5. [Helpers were in the search's way](helpers-in-the-way.md).
