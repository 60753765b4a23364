# What the fixes after 0.3.0 cost

Each bug's own file has its cost. This page has the runs of the main job.

## Finer codes, and checks that lapse

`cellsync fleet --preset short --idle-s 2 --kbps 5000` ran three times on each commit, in turn, on a machine that ran nothing else. Every promise held.
Both commits have [the new stop rule](stopping-by-proof.md). The later has [two more bits](near-ties.md) in each code, and [checks its codes anew](bugs/checks-never-lapsed.md). Those two were not timed apart.

| | d052c67d | de111602 |
| --- | --- | --- |
| Search p50, ms | 6.34, 5.20, 5.60 | 7.28, 6.37, 5.91 |
| Search p99, ms | 15.4, 10.1, 11.1 | 16.0, 13.0, 12.3 |
| p99 with queueing at 150 a second, ms | 5,080, 147, 422 | 7,240, 2,550, 1,010 |
| Recall | 0.981 | 0.993 |
| Disk, GB | 1.29 | 1.49 |
| Disk reads, MB | 410 to 433 | 875 to 1,010 |

A tablet no longer keeps up with 150 searches a second. The later runs also waited more for the processor.
A first estimate, from one small run on an overloaded machine, had said that the checks double a search. They don't.

## Against release 0.3.0

The same command ran in the same way, once [every search checked what it reads](bugs/checks-never-lapsed.md). The checker found no broken promise, but the p99 is now over the brief's 15 ms.

| | 72b5460f | ade2746e |
| --- | --- | --- |
| Search p50, ms | 0.93, 0.88, 0.93 | 7.93, 7.83, 10.6 |
| Search p99, ms | 1.93, 1.90, 1.90 | 16.3, 16.3, 22.2 |
| p99 with queueing at 150 a second, ms | 4.35, 4.04, 4.21 | 9,580, 9,020, 16,200 |
| Recall of the worst kind of query | 0.967, 0.964, 0.965 | 0.990, 0.991, 0.990 |
| Disk, GB | 1.30 | 1.48 |
| Download to catch up, MB | 2.14 | 2.45 |
| Time to catch up, s | 7.6, 6.0, 6.2 | 12.2, 12.0, 12.6 |

The heap stayed at 46 to 52 MB, and the upload at 20.9 MB. The last run waited 60 s for its host's processors.
With the new stop rule alone, the p50, p99 and queued p99 had been 5.1, 11.3 and 246 ms. At 50 searches a second they had been 6.7, 11.7 and 28, and that rate was not run again.

## At the release

The same runs were made on 1360d364. No later commit changes the search of vectors. Both commits ran quicker than above, so the difference shows no gain.

| | 72b5460f | 1360d364 |
| --- | --- | --- |
| Search p50, ms | 0.76, 0.78, 0.74 | 7.28, 7.51, 7.80 |
| Search p99, ms | 1.64, 1.70, 1.60 | 15.0, 15.3, 16.0 |
| p99 with queueing at 150 a second, ms | 3.20, 3.42, 3.04 | 7,580, 8,410, 8,770 |
| An add's p50 over HTTP, ms | 0.96, 1.12, 0.89 | 2.76, 2.91, 3.08 |
| Recall of the worst kind of query | 0.968, 0.969, 0.964 | 0.991, 0.990, 0.990 |
| Disk, GB | 1.29 | 1.48 |
| Download to catch up, MB | 2.13 | 2.45 to 2.47 |
| Time to catch up, s | 7.4, 5.6, 6.6 | 12.2, 13.4, 11.9 |

The whole main job ran once on 388b816e, on a busy machine, and every promise held. The tablet caught up in 113 s against 0.3.0's 92, and so misses its 100 s: the 2.50 MB alone take that long at 200 kbps. It drained in 862 s.
