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
