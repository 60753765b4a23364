# Where a search's time goes

A full tablet has 2M generated vectors, four cores and a cap of 1,000 MB. It is asked 150 searches a second, at random moments, by `cellsync fleet --preset short --idle-s 2 --kbps 5000`.
A build with a stopwatch in the calling thread logged each step of every search, with the thread's page faults and its time in the run queue. The stopwatch is not committed.
*Typical* is the mean of the searches from the 40th to the 60th percentile. All are unfiltered, and times are in µs.

## The limit

| | Typical | Slowest 1% | How it was counted |
| --- | ---: | ---: | --- |
| Reading memory | 375 | 440 | 12 or 14 MB, at an assumed 8 GB/s for each of four cores |
| One wait for the disk | 240 | 240 | The ten hits' own codes, which don't all fit in memory. A C program measured 140 µs for a wait, and 11 for each page. |
| Together | 615 | 680 | |

## Before

This is commit b542daee, in one shift change on a Xeon VM that builds kept at a load of 70 on 32 cores. So its slowest searches show what a search is exposed to, and not what an idle machine would give.

| Step | Typical | 90th to 99th percentile | Slowest 1% |
| --- | ---: | ---: | ---: |
| Computing: measuring the leaves | 486 | 832 | 603 |
| Computing: planning rounds, on one thread | 109 | 134 | 191 |
| Computing: planes of the nearest leaves | 355 | 723 | 454 |
| Computing: planes of the rest | 692 | 946 | 834 |
| Computing: scanning captures and deltas | 541 | 692 | 829 |
| Computing: reranking | 153 | 206 | 297 |
| Disk: asking for codes | 234 | 378 | 697 |
| Disk: waiting for codes | 309 | 5,975 | 72,746 |
| Disk and computing: the hits' payloads | 95 | 817 | 9,622 |
| All else, with reads of the key table | 94 | 860 | 34,263 |
| **Total** | **3,074** | **11,566** | **120,541** |
| Of that, waiting for helpers to end a job | 213 | 654 | 277 |
| Of that, waiting for a core | 46 | 4,425 | 2,502 |
| Waits for codes; pages read | 3.3; 44 | 3.4; 111 | 3.0; 96 |

- **The typical search computes** for three quarters of its time. I had expected the disk to be most of it.
- **Deltas** took 430 µs of the scan and 90 of the measuring. The 3,600 inserts lie in short lists, too few bytes to have planes derived again, and each list is opened and checked.
- **The slow searches waited for the disk, and then for their core.** A thread that has slept may find background work on its core, and gets it back at the next tick.
  The slowest 1% met four seconds in which the VM's shared disk hardly answered.
- **A filter's time was checksums.** Hashing its column took 0.3, 0.7, 1.6 and 2.0 ms for the filters of 50%, 10%, 1% and 0.01%, on one thread. Selecting took 25 µs.
- **A tenth of all processor time went on subnormal floats,** in the costs from which a line's test is planned.
- **The queue over HTTP is the driver's.** It asks one search at a time, so at 150 a second a mean of 4 ms keeps it busy 60% of the time, and any stall holds up all the searches behind it. This preset has no crash.

## After

This has [outlines](outlines.md), the copies of filter columns, no subnormals, and the first two of that day's changes to the planes. It ran on an idle EPYC VM.
The run had a fault that is mended since: [planes were doubled in the download](bugs/planes-doubled-in-a-download.md), so the outlines were dropped for the first 9 of its 36 seconds. Its slower columns are mostly of those seconds.

| Step | Typical | 90th to 99th percentile | Slowest 1% |
| --- | ---: | ---: | ---: |
| Computing: measuring the leaves | 242 | 262 | 2,222 |
| Computing: planning rounds, on one thread | 96 | 103 | 102 |
| Computing: planes, up to the last round | 408 | 558 | 547 |
| Computing: planes of the last round | 301 | 358 | 325 |
| Computing: scanning captures and deltas | 93 | 133 | 2,669 |
| Computing: reranking | 211 | 753 | 2,190 |
| Disk: asking for codes | 75 | 507 | 2,122 |
| Disk: waiting for codes | 108 | 882 | 6,665 |
| The hits' payloads | 42 | 102 | 1,011 |
| All else | 57 | 60 | 55 |
| **Total** | **1,639** | **3,723** | **17,914** |
| Of that, waiting for helpers to end a job | 111 | 240 | 3,140 |
| Of that, waiting for a core | 8 | 272 | 897 |
| Waits for codes; pages read | 1.2; 30 | 4.4; 202 | 6.8; 1,906 |

The whole run's p99 was 7.9 ms. In each three seconds of the other 27, the p99 of all searches was from 3.0 to 3.6 ms. [The same searches of a settled tablet](outlines.md#what-each-change-gains) had a p50 of 1.5 ms and a p99 of 3.3.

### On real texts, with that fault mended

This shift change had `--data` of 2M texts, and every change of that day to the planes but the last. It ran on the Xeon VM at a load of over 100, ahead of the builds. The outlines stayed, and the heap peaked at 724 MB.
One search in 14 is in a random direction, and those are nearly all of the slower columns.

| Step | Typical | 90th to 99th percentile | Slowest 1% |
| --- | ---: | ---: | ---: |
| Computing: measuring the leaves | 368 | 529 | 2,111 |
| Computing: planning rounds, on one thread | 125 | 166 | 196 |
| Computing: planes | 810 | 2,780 | 5,198 |
| Computing: scanning captures and deltas | 286 | 414 | 435 |
| Computing: reranking | 274 | 3,547 | 9,356 |
| Disk: asking for codes | 63 | 288 | 650 |
| Disk: waiting for codes | 81 | 514 | 788 |
| The hits' payloads | 45 | 78 | 55 |
| All else | 59 | 99 | 67 |
| **Total** | **2,119** | **8,420** | **18,861** |
| Of that, waiting for a core | 12 | 980 | 5,126 |
| Outlines scored; full codes read | 314; 19 | 16,849; 41 | 35,247; 62 |

The p50 was 1.7 ms for held-out queries, 1.8 to 2.5 for typed ones and means, 3.2 for noisy ones and 10.4 for random directions.

## What stands in the way

The typical search takes 2.7 times the limit, and the p99 five times. The target of 2.5 ms is missed.

- **The slowest are now the hardest queries.** On the Xeon, the 5% that score most rows spent 1,040 of 3,090 µs on reranking 2,900 outlines. Half of that is on one thread: choosing batches and margins, and the set of rows seen.
- **An outline costs its thread about 0.5 µs,** as it is copied into the form of a code and each share works out its anchors anew. Random directions score 29,000. A kernel for outlines, or a screen before them, was not tried.
- **Helpers are idle for a quarter of a search,** during that, the planning, and the ends of about twenty shared jobs.
- **The one wait for the disk remains.** No layout under 1 GB holds the planes, the payloads and all the codes, and a hit's score and check need its whole code.
