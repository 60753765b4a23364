# Helpers that were in the search's way

## The problem
On an idle EPYC VM a shift change's searches had a p50 of 0.8 ms and a p99 of 3.1. The quickest kinds had the longest tail. Held-out queries and filters
of 0.01% had a p99 of 3.6 to 3.9 ms in nearly every run, which is their median and 3 ms.

The figures below are from four cores of a Xeon VM whose other cores and disk were busy, with 2M generated vectors under the 1 GB cap. Each is one run.
Counts and medians can be trusted, and tails less.

## The cause
`perf record -e sched:sched_switch -e sched:sched_waking` through a whole `fleet --preset short --idle-s 2 --kbps 5000` showed this:

1. The caller and its helpers each read some hits' payloads, and several slept on the disk.
2. Linux woke the caller on a helper's core, where it queued behind that helper.
3. The helper went by where the caller had last been seen, so it spun for its patience of 1 ms.
4. Every job had unparked every helper, awake or not. So the helper's `park` returned at once, and it spun for another 1 ms. The first helper then unparked the others, which gave them a third.

Short searches have had no time to ask for their payloads early, so they sleep on the disk most.

Wrong guesses: a time slice of the scheduler, which is also about 3 ms; the host running two of the VM's cores in turn; a delay in the block layer. Replaying only the 0.01% filter
showed no plateau (p99 1.1 ms), because its 200 payloads then stayed in memory. The EPYC VM itself was not traced.

## What changed
- A helper sleeps 250 µs after the last call, and a stale wake-up doesn't renew that.
- Only the caller waits for payloads, and it dismisses the helpers first.
- The early requests for payloads are an errand, which one helper runs while the search goes on. A request costs its thread 90 µs in this VM.
- One search in 15 overlaps another. The second had no helpers, and could take the team between two stages of the first and wake a helper on that one's core. Each caller now takes a seat, and two share the helpers that are left.
- The caller lends its core to any helper that is late, and no longer reads processor times.

| A whole shift change, traced | Before | After |
| --- | ---: | ---: |
| Searches that ran alone and queued over 0.4 ms behind a helper, of 6,500 | 47 | 1 |
| Unfiltered p50 / p99 / p99.9, ms | 1.32 / 4.6 / 10.4 | 1.16 / 2.5 / 4.3 |
| Held-out p99, ms | 4.2 | 1.9 |
| p99 under the filter of 0.01%, ms | 5.2, 6.2 | 2.2, 2.5 |
| Recall@10 | 0.979 | 0.979 |

Compilers of idle priority shared the tablet's cores in the first run, so its tail is overstated, and the second had stage timers and no link-time optimization.
Two like builds replayed that run's searches on its kept folder, with 16 more a second from another connection:

| Replayed | Before | After |
| --- | ---: | ---: |
| Unfiltered p50 / p99 / p99.9, ms | 1.32 / 3.5 / 8.4 | 1.22 / 2.5 / 3.8 |
| A median search's time in asking early, µs (the errand's gain) | 107 | 5 |
| Its time in reading hits, µs (the cost of reading alone) | 57 | 91 |
| Processor time for each search, ms | 6.7 | 5.5 |
| Under a 512 MB cap, one connection: p50 / p99, ms | 3.4 / 11.7 | 3.5 / 9.3 |
| Beside two busy threads of low priority, one connection: p50 / p99, ms | 1.10 / 3.0 | 1.09 / 2.9 |

The other changes were not timed alone. No test fails without them, since they change only time.

## What is left
The goal of 1 ms is missed. With no cap the old code's replay had a p99 of 2.2 to 2.3 ms, and a scattered query's median is 1.2 ms. So nearly all of the
2.5 ms is now the hard queries' own work. About one search in ten sleeps for some 50 µs on a lock of glibc's allocator, in `realloc`.

## A reassignment
`trials work --cases reassign --vectors 1000000 --memory-mb 540 --queries 200` had a p50 of 6.2 and 7.0 ms during the download, and a p99 of 24 and 35. The target of 15 ms is missed.

The [earlier guess](tablet-overhead.md#a-reassignment), that the new region's leaves get evicted, is wrong: `fincore` showed all the leaves of both regions in memory throughout.
It is the codes that don't fit. At the end 270 of 655 MB were in memory. The slowest 2% of searches read 300 to 450 pages, and spent 11 to 14 ms in scoring. At the 15 µs a page of the 512 MB
replay, with 3 ms to scan the new leaves and 1.5 for the rest, they would take about 11 ms.

| Tried: background threads' class, switched every 0.7 s within one run | p50, ms | p97 | p99 |
| --- | ---: | ---: | ---: |
| Batch, nice 10 (kept) | 7.0 | 22 | 31 |
| With a time slice of 6 ms, so that a waking search preempts | 7.1 | 25 | 43 |
| Nice 19 | 7.0 | 24 | 34 |
| Idle | 6.9 | 23 | 36 |

Not tried: evicting the arriving region's codes as they are written, which take half of the codes' memory from the old region. Searches score rows of both, so it would save perhaps a tenth to a fifth of the reads.

## On an idle machine

`cellsync fleet --preset short --idle-s 2 --kbps 5000` ran three times each, in turn, with this change alone. The unfiltered p99 went from 3.17, 3.23 and 3.25 ms to 1.75, 2.06 and 1.72.
That of held-out queries went from 3.6 to 1.2 ms. The p50 and recall stayed. One run with the change had a stall of 48 ms over HTTP, which was not traced.
