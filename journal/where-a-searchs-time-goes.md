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

## The hard queries

Those profiles named reranking as the next bottleneck. `search_bench` searched the 2M real texts on four cores of the Xeon VM, ahead of builds that kept it at a load of 60 to 100.
It had no cap and no deltas. Outlines were forced on, so the codes had left the page cache, and each was read from the disk once. Each kind has 1,000 queries, a millisecond apart.
Both builds had the release settings, and ran three times in turn. Each figure is a step's median, in µs on the calling thread, so they don't add up.

| Step, before → after | Fault notes | Noisy | Random directions |
| --- | ---: | ---: | ---: |
| Measuring the leaves, and finding the nearest | 210 → 169 | 211 → 181 | 216 → 184 |
| Planning rounds, on one thread | 89 → 84 | 90 → 91 | 96 → 94 |
| Planes of the nearest leaves | 200 → 180 | 339 → 327 | 707 → 629 |
| Planes of the rest | 511 → 451 | 870 → 860 | 1,903 → 1,659 |
| Choosing batches | 76 → 74 | 219 → 189 | 2,045 → 589 |
| Scoring outlines | 88 → 77 | 285 → 222 | 1,899 → 1,258 |
| The finalists' codes, on one thread | 77 → 74 | 220 → 204 | 429 → 388 |
| The start and the hits, on one thread | 59 → 51 | 61 → 55 | 143 → 61 |
| **Total** | **1,344 → 1,173** | **2,321 → 2,146** | **7,691 → 4,887** |
| Rows that survive the planes; outlines scored | 23,600; 217 | 56,800; 2,290 | 167,000; 26,500 |

| Kind | Recall | p50 in ms, before | After | p99 in ms, before | After |
| --- | --- | --- | --- | --- | --- |
| Held out | 0.9969 → 0.9970 | 1.08 to 1.16 | 0.96 to 1.08 | 1.8, 3.0, 6.4 | 1.5, 1.6, 5.0 |
| Fault notes | 0.9956 → 0.9957 | 1.34 to 1.40 | 1.16 to 1.23 | 2.2, 2.6, 3.2 | 1.8, 1.8, 3.6 |
| One word | 0.9978 → 0.9978 | 1.16 to 1.21 | 1.03 to 1.12 | 2.3, 2.6, 2.7 | 2.0, 2.1, 2.9 |
| Part numbers | 0.9946 → 0.9944 | 1.25 to 1.37 | 1.09 to 1.29 | 2.2, 3.1, 3.9 | 1.7, 2.3, 3.4 |
| Noisy | 0.9920 → 0.9918 | 2.2 to 2.5 | 2.0 to 2.3 | 5.6, 7.3, 11.0 | 4.1, 6.3, 8.5 |
| Random directions | 0.9875 → 0.9872 | 7.2 to 8.5 | 4.8 to 5.2 | 14.9, 15.6, 38.3 | 10.8, 11.1, 13.7 |

The p99s show the machine's load as much as the search. An index of 20,000 texts on one core took as long as before, to within 7%.
In [the model of the A55](../docs/arm-model.md), the p99 noisy query fell from 28.1 to 24.2 ms, and its unshared time from 5.9 to 2.3. Four other kinds gained 0 to 0.2 ms.

### What each change gained

These are from one run each, of 200 queries, while the machine's load changed.

| Change | Gain in µs |
| --- | --- |
| No set of seen rows: a scored candidate leaves its list | Not timed alone |
| Outlines are read in place by the 8-bit kernel, as the middles of their levels | About a third of their processor time. Their variance fell too, and random directions have 49 finalists, not 55. |
| Candidates stay with the share that found them, and each core chooses among its own | None alone, since the caller still sampled half of them for the first batch. |
| A first batch has at least one candidate in 64 | 700 for random directions |
| One sample for the margin and the batch, copied before it is read | About 100 for those |
| Selecting the 256 nearest leaves from integer keys, and not sorting each branch and merging | 45 |
| Opening a line in AVX2 or AVX-512 | 18 |
| Marking a filter's matches by compressing their slots, in AVX-512 | 210 under a filter of 10%, and 30 under one of 1% |

These gained under 3%, and were dropped: fetching planes, survivors or outlines only into the second cache; fetching 12 outlines ahead and not 6; adding candidates with no branch;
and leaving the far round's likely hits to the last reranking. Sharing the choice among as few as 256 candidates cost 3 µs more than from 2,048.

I had guessed that working out anchors was much of an outline's cost. It is about a tenth.

## Release 0.5.0

This is one shift change of generated vectors, with outlines that the kernel can take. It ran on the Xeon VM ahead of builds, at a load of about 200, with no link-time optimization. It has 4,982 searches, with a p50 of 1.28 ms and a p99 of 3.70.

| Step | Typical | 90th to 99th percentile | Slowest 1% |
| --- | ---: | ---: | ---: |
| Computing: waking the helpers, and measuring the leaves | 232 | 352 | 1,332 |
| Computing: planning rounds, on one thread | 77 | 122 | 224 |
| Computing: planes of the near rounds | 161 | 306 | 591 |
| Computing: planes of the far round | 347 | 576 | 980 |
| Computing: scanning captures and deltas | 128 | 222 | 271 |
| Computing: reranking | 162 | 365 | 450 |
| Disk: asking for codes | 47 | 89 | 108 |
| Disk: waiting for codes | 58 | 242 | 1,245 |
| The hits' payloads | 37 | 61 | 46 |
| All else | 34 | 56 | 207 |
| **Total** | **1,283** | **2,390** | **5,455** |
| Of that, waiting for a core | 26 | 533 | 1,938 |
| MB read from memory; outlines scored; full codes read | 11.4; 340; 27 | 12.8; 1,184; 42 | 11.5; 529; 31 |

The typical search takes 2.1 times the limit. **On that busy machine the slowest 1% do no more work than the others.** They waited for a core or for the disk.
The 4,212 searches that waited under 0.1 ms for a core have a p99 of 2.53 ms, and of 2.16 without their waits for codes. Of their slowest 43, 27 waited over 0.8 ms for the disk, and 9 others scored over 1,000 outlines.

### The last tuning

| Change | Gain | Kept |
| --- | --- | --- |
| Copying the filter columns of shards from 256 KiB, and not from 1 MiB | A range over small payloads fell from 19.3 to 16.4 ms in the model of the A55, and from 18.8 to 15.9 for a cluster. The main job's shards were copied already. | Yes |
| A survivor priced at 2.5 lines and not 2, with half the samples of candidates and of leaves | The model's misspelt note went from 12.01 to 11.99 ms. On x86 the p50 of fault notes went from 888, 940 and 925 µs to 871, 880 and 894, and noisy queries gained nothing. | No, as it changes the test of every line for 4% at best |

## Beside other work

These are of a tablet of half the size: 1M generated vectors under 540 MB, which gives it outlines as 1,000 MB does a full one. Each row is one run of `trials work --vectors 1000000 --memory-mb 540 --queries 300`,
with no link-time optimization, and before [the one budget of memory](memory-budget.md). Switches in one build turned [the changes](searching-beside-a-download.md) off.
**The machine had a load of 60 to 200, so the times say little:** with no other work the p99 was 28 to 43 ms. The MB and the pages are counts. No stopwatch divided the time into steps.

| During | Changes | MB read, p50; p99 | Pages from the disk, p50; p99; worst | p99, ms | Recall |
| --- | --- | ---: | ---: | ---: | ---: |
| nothing, which is the limit | | 6.7; 11.2 | 20; 52; 69 | 43 | 0.996 |
| a move | None | 8.7; 18.7 | 88; 1,032; 2,636 | 100 | 0.996 after it |
| | The new region is left out, and has its planes when it is shown | 6.7; 11.7 | 24; 129; 1,055 | 47 | 0.995 after it |
| | And its files and staged batches stream | 6.8; 11.7 | 20; 50; 6,032 | 47 | 0.996 after it |
| a newer bundle | None | 6.7; 11.4 | 24; 486; 11,527 | 97 | 0.996 |
| | The bundle and the proof's codes stream | 6.8; 11.7 | 20; 49; 77 | 105 | 0.996 |
| a first download | None | 4.2; 15.0 | 0; 102; 3,089 | 33 | 0.996 after it |
| | Planes come with each commit, and staged batches stream | 3.5; 12.4 | 0; 80; 2,392 | 38 | 0.996 after it |
| a shift change | All but the kept radius | | worst 4,417 | 32 | 0.996 |
| | All | | worst 273 | 35 | 0.996 |

So at p99 a search beside a move or a bundle now reads what an idle one does. Twice these MB, for a full tablet, would be 23 to 25. Only the last few answers of a download are complete, so its recall is that of the upkeep after it. Those few had 0.975 to 1.000.

| Left | What stands in the way |
| --- | --- |
| One search of a move reads 6,000 pages, and one of a first download 2,400 | Not traced. The likely cause in a move is its end, when both regions need planes, and the old rule gave the new one only some. |
| 273 pages in a shift change, and not 100 | Not traced. The count is of all that searches read between two timed answers, and on that machine probes ran beside them. |
| The upkeep after a download reads 150 to 270 pages at p99 | The region has no outlines until its leaves are settled. |

## Scenes unlike any record

This set has 6,000 real DINOv2 embeddings of product photos at 56 pixels, among 994,000 generated vectors. The photo queries are real, and `scene` is parts of nature photos. There was no time to embed a full set.
Each kind has 300 queries, and `search_bench` had all codes in memory. The MB are at p99.

| Kind | Mean cosine of the tenth hit | Recall | MB read | Of planes | Of survivors | Of full codes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| known | 0.89 | 0.999 | 4.0 | 2.2 | 0.1 | 0.0 |
| held-out | 0.62 | 0.998 | 7.5 | 4.6 | 1.2 | 0.1 |
| scene | 0.47 | 0.997 | 23.9 | 13.9 | 7.6 | 1.3 |
| noisy | 0.30 | 0.991 | 25.1 | 13.7 | 7.0 | 4.5 |
| random | 0.21 | 0.985 | 31.4 | 14.4 | 7.8 | 8.5 |

**Nothing was gained for these, and the search of a settled index is unchanged.** A hard scene spends nine tenths of its bytes on planes and survivors, as much as a random direction does. Those follow from the tenth hit's cosine alone:
the bound has to find a hit that lies anywhere, and the lower that cosine, the more planes it takes to tell one from a coin's tosses. At 2M records that is about 43 MB, or 14 ms of the A55's bandwidth before any computing.
A cheaper reranking could save 5% at most. In an earlier profile of 2M texts, knowing the true limit from the start saved 5 to 6%, and twice the planes' risk 12%.
Only a least score would change that, by raising the cosine that the test may assume, and it would leave answers short.

## What the heap holds

| | MB | Bytes a row |
| --- | ---: | --- |
| Outlines, which [the kernel can take](outlines.md#letting-the-kernel-take-them) | 416 | 208 |
| Slots: each row's signs in one cache line, with its factors | 136 | 64, and a 16th for part-filled groups |
| Planes of the same signs | 102 | 48, and that 16th |
| Rosters and the groups' bounds | under 10 | |
| Copies of filters' columns | 20, and at most 32 | |
| The rest of a tablet at its peak, by subtraction | 45 | |

The first four are worked out from the layouts, and `search_bench` has a heap of 659 MB. The signs are held twice, and every search reads both: a few planes of all rows, and all the signs of a few.
Without slots a survivor would cost its outline, 170 ns and not 25. An outline's top plane is no third copy, since it is measured from an anchor and not from the leaf's centroid. The leaves' own blocks are on the disk.
So nothing was cut. Outlines of three planes would save 96 MB, for [a p99 of 4.7 ms and not 3.3](outlines.md#what-each-change-gains).

## What stands in the way

| Must | Measured | What stands in the way |
| --- | --- | --- |
| A p99 of 2.5 ms in the shift change | [2.8 to 3.2](#the-whole-job-on-an-idle-machine) | Held-out queries meet it, at 1.8 to 2.2. Scattered ones take 3.2 to 3.5, and 1.7 to 1.9 at p50, so on an idle machine the harder kinds' work sets it. [No step](#release-050) is over 27% of a typical search. On the Xeon VM the wait for the disk added 0.4 ms to the p99. |
| The same under a filter | 3.1 to 4.1 for the slowest class | Selecting takes 165 to 185 µs, and finding the matches' slots 200 more. A class has under 200 searches, so its p99 is one or two of those waits. |
| 12 ms on the A55, or 15 under a filter | [The model](../docs/arm-model.md#results) | The start of a word fetches 26 MB, which takes 8.8 ms at best, and computes for 9.9. Noisy queries fetch 41 MB, which alone takes 13.6. A misspelt note just meets it, and no function has over 12% of its time. Under a filter of 15%, finding the slots adds 1.7 ms. |
| 1.4 GB of disk on real texts | 1.46 GB, or 1.42 without the captures | Codes take 905 MB, texts 123, leaves 116, the field index 110, the word index 74, tables 50 and reserves 33. Only shorter codes, or leaves that are not stored, would save 60 MB alone. The first costs recall, and the second a read of all the codes before the first search. |
| 30 processor seconds from a bundle | 43.9 for a full tablet under its cap, with its outlines, in one run of `trials work --cases seed` on an idle EPYC VM | The profile is flat. In a first download of 500,000 records the largest functions were zstd's matcher with 4.4%, numbering keys with 3.8% and rounding points for k-means with 3.8%. The kernel took 16%. [The next gains](load-cost.md#the-roofline) each need a new parser or a new k-means. |

On real texts with no cap, typed and held-out queries had a p99 under 2.5 ms in two runs of three. Noisy ones miss it, and random directions miss their 4 ms even at p50.

- **The planes of hard queries.** Random directions spend 2.3 ms on them, and their 167,000 survivors alone take 1.1 ms at 26 ns each. Only fewer survivors would help much.
- **The limit from outlines is three errors too high.** With all codes in memory the same queries have 134,000 survivors and score 15,000 rows. A bound on the tenth hit, and not on each row, would win back some of that.
  It was not built, since it would also give up the recall that the slack brings: 0.988 against 0.983.
- **An outline costs its thread 170 ns,** where its bytes take about 35 to arrive. No part of that stands out.
- **A quarter of a typical search is on one thread,** in six steps of under 0.1 ms each. The caller also waits for a tenth of its time at the ends of shared jobs.
- **A filter's column that finds no room among the copies** is hashed in every search. That is the likely cause of 0.35 ms more under the last filter that was tried.
- **The one wait for the disk remains.** No layout under 1 GB holds the planes, the payloads and all the codes, and a hit's score and check need its whole code.

## The whole job on an idle machine

These are three shift changes of each commit on an idle EPYC VM, of generated vectors under the cap. They didn't run in turn, so small gaps may be the machine's. Every promise held, and each kind's recall was 0.99.

| Commit | p50, ms | p99 | The slowest kind's p99 | p99 from when due |
| --- | --- | --- | --- | --- |
| 6d86aa37: planes, and a second bit | 3.3, 3.2, 3.1 | 5.9, 7.9, 6.1 | | 25, 62, 24 |
| 6d865c54: outlines, larger leaves and the spread risk | 1.9, 1.6, 1.6 | 3.8, 3.3, 3.4 | 4.4, 3.7, 3.8 | 9.0, 7.3, 6.5 |
| 919c0c93: and batches chosen on all cores | 1.6, 1.7, 1.6 | 3.1, 3.1, 3.1 | 3.4, 3.4, 3.5 | 7.0, 7.0, 7.3 |

These ran in turn, on another day. Offering the outlines to the kernel costs nothing that shows, and the heap's peak rose by about 5 MB.

| Commit | p50, ms | p99 | The slowest kind's p99 | p99 from when due |
| --- | --- | --- | --- | --- |
| f999db15: outlines as plain heap | 1.8, 1.6, 1.4 | 3.4, 3.3, 2.6 | 3.6, 3.7, 2.9 | 8.9, 8.4, 5.2 |
| ee580f26: outlines that the kernel can take | 1.4, 1.6, 1.5 | 2.8, 3.2, 2.8 | 3.2, 3.5, 3.2 | 5.7, 7.3, 6.0 |

So the typical search takes 2.4 times the limit above, and the p99 4.2 times. Single searches of 23 to 64 ms came from [a radius that was forgotten](bugs/delta-cleared-a-leafs-radius.md).

At 200 kbps, on real texts and a busy machine, the tablet caught up in 115 s, where its 2.52 MB take 101. It drained in 863 s, where its 21.18 MB take 847. Both phases are the link's, and were spent sending.
