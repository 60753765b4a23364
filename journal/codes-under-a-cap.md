# Full codes under a memory cap

[Outlines](outlines.md) have since replaced the second bit.

## The problem
With bit planes a search no longer reads every one-bit code, and the planes take 260 MB of heap. The full codes of 2M real texts take 815 MB, so they don't fit under a cap of 1 GB.
A page from the disk costs its thread 9 µs to ask for, and the disk about 12 µs to serve. So 200 pages take as long as the whole target of 2.5 ms.

The figures are for an index alone, with 70 MB of payloads, in a control group whose cap counts the page cache. Each is one run of 200 queries of a kind, 3 ms apart on four cores, with upkeep running.
The VM had a load of 100 to 180 on 32 cores, so times meant nothing, and only counts are given. No whole shift change was run.

## What each change gains
Pages read by a search under 1,000 MB, p50 / p99:

| Kind | Planes alone | Leaves let go | And a second bit |
| --- | ---: | ---: | ---: |
| fault note | 15 / 140 | 10 / 79 | 8 / 54 |
| held-out | 29 / 72 | 16 / 56 | 22 / 54 |
| misspelt note | 30 / 286 | 18 / 143 | 15 / 58 |
| three words | 37 / 215 | 19 / 108 | 26 / 63 |
| mean of five | 107 / 367 | 55 / 170 | 36 / 81 |
| noisy | 304 / 2,003 | 135 / 907 | 46 / 121 |
| Codes in memory, MB | 570 | 716 | 587 |

An earlier run of the first column read up to three times as much, and I didn't find out why.

Under 512 MB, which has no room for the second bit:

| Kind | Planes alone | Leaves let go |
| --- | ---: | ---: |
| fault note | 41 / 328 | 33 / 268 |
| held-out | 63 / 181 | 55 / 155 |
| misspelt note | 119 / 842 | 65 / 625 |
| three words | 100 / 667 | 74 / 518 |
| mean of five | 322 / 1,097 | 237 / 768 |
| noisy | 1,024 / 5,915 | 776 / 5,260 |

At 12 µs a page the typed kinds then spend 3 to 9 ms on the disk at p99, which leaves room in 15 ms. Noisy queries don't meet it, and random directions read 9,000 pages at the median.

## Letting go of leaves
The plan for the page cache kept all 139 MB of leaves, though planes answer for them. Now a 2 MiB extent of leaves keeps its turn only if it holds a blob that searches still scan.
When upkeep has finished, it evicts the others, and loads codes into as much memory as `mincore` shows to be free. Loading all the planned codes again would only push out the pages that searches have chosen.

The first try gained nothing under 1 GB: the early checks read every leaf again after the eviction. They now pass over leaves that have planes, which were checked as those were derived.
A search that can't test its leaves by planes reads them by row from the heap, if the block scan would need the disk.

## Waiting once for a batch
A batch is cut into twelve shares, and each share asked for its own codes and waited. So a thread waited up to three times in a row, and a waiting helper looked like one that had lost its core.
Now all the threads ask first, and only the caller waits. Its sleeps at p99 under 1 GB fell from 23 to 9 for fault notes, from 15 to 11 for misspelt ones, and from 18 to 12 for means of five, at about the same pages.

The helpers spun through those waits. At 30 searches a second that and their other waiting took 3.3 ms of processor time a search, against 2.0 with no cap. They now sleep while the disk works, and took 1.7.
Those are single profiles on the busy VM. What waking them again costs was too small to see there.

## A second bit
A candidate is any row whose estimate lies within 2.4 errors of the tenth hit, so their number falls steeply with the error. A bit that says whether a value is large halves it.
The bits are derived from the full codes and kept beside the planes. Only rows that pass the first estimate read them.

| Full codes scored, p50 / p99 | One bit | Two bits | Recall before | After |
| --- | ---: | ---: | ---: | ---: |
| fault note | 121 / 414 | 50 / 102 | 0.9960 | 0.9960 |
| held-out | 56 / 174 | 42 / 75 | 0.9980 | 0.9980 |
| misspelt note | 231 / 1,021 | 68 / 141 | 0.9935 | 0.9945 |
| three words | 132 / 707 | 62 / 113 | 0.9915 | 0.9935 |
| mean of five | 397 / 1,119 | 86 / 165 | 0.9925 | 0.9940 |
| noisy | 1,070 / 7,510 | 103 / 332 | 0.9885 | 0.9905 |

They cost 118 MB of heap, so a code is twice as often on the disk, and easy queries read a few pages more. After each open upkeep reads all the codes once, which is 600 to 900 MB more from the disk, and a few processor seconds.
Planes that are derived again keep the bits of every row whose one-bit code is the same. A full code that doesn't give its leaf's scale may be damaged, and its row keeps the first estimate.

So an index gets them only if its codes don't fit, and only under the planes' own rule for sparing memory. That rules out 512 MB, where they would gain most: they would leave about 110 MB for all else,
and a heap that can't be evicted must not come that near to the cap. Stored as a blob they could be evicted, but the disk has no 110 MB to spare either.
Calibration may have run without them, so `estimated_recall` needn't show their effect.

I first worked out a copy of each code's top two planes, which needs nothing of the leaves. It takes 214 MB for the same error, because it repeats the sign.

## Keeping a code's lower planes apart
This was modelled, and not built. I took each search's candidates with their true scores, and gave them noise of the smaller error. Codes that would still be scored in full, given the final limit:

| p50 / p99 | Today | Two bits | Top three planes | Top four planes |
| --- | ---: | ---: | ---: | ---: |
| fault note | 114 / 400 | 32 / 60 | 18 / 27 | 14 / 20 |
| misspelt note | 221 / 944 | 40 / 106 | 21 / 40 | 15 / 23 |
| mean of five | 382 / 1,031 | 55 / 124 | 23 / 42 | 15 / 23 |
| noisy | 1,007 / 5,922 | 80 / 281 | 28 / 57 | 16 / 29 |

The top four planes take 408 MB. Under 1 GB they and the payloads would fit, and a search would read about 8 pages at the median and 15 at p99, in one wait. That is 40 to 100 pages and
several waits fewer than now, or about a millisecond at p99, with no second bit on the heap. Under 512 MB nearly half of the top planes would be on the disk, which saves only a third of the reads.

It is the next step for 1 GB. But every reader of a record takes its code as one slice, the digest covers it whole, and each stored page would have to be converted.

## Not changed
A hit's id, payload and check lie together, in a group of 16 rows that is under a page as a rule. Its code has just been scored. So a hit already costs about one page, and a fault reads no more than its own.

The tablet's HTTP port was left as it is. At 150 searches a second of 50 records, the whole process took 0.44 ms of processor time a search on the busy VM, of which the search itself was 0.17.
[Half of that is the machine's waking](http-search.md), by earlier figures.
