# The speed targets of 0.6.0, measured against 0.5.0

Overload no longer collapses the cloud, and the slowest searches of a shift change and a move are quicker.
Several targets are missed, and the capacity of 1,200 clients was lower than 0.5.0's in every run.

## Method
Release 0.5.0 (99eb11a5) and c4db1557 ran in turn, three times each, with no warm-up, on an otherwise idle VM with 32 AMD EPYC cores.
Both were release builds without link-time optimization, in 16 codegen units.
Five scripts of c4db1557's `tools/benchmarks` ran side by side, on separate cores and one shared disk.

| Script | Cores | How it differs from the target's workload |
| --- | --- | --- |
| `overload.sh`, with clients of 0.5.0 | 8 | It stops at 320 s, short of six minutes. The main job's downloads were not run. |
| `slow-node.sh` | 6 | It has 2,000 clients. The checker reads every log, and none of the 24 feeds. |
| `search-beside-work.sh` | 7, of the 8 that it asks for | It has half a tablet (1,000,000 vectors in 540 MB), and easier queries than `trials work`. |
| `shift-change.sh` | 7, of the 8 that it asks for | It has a full tablet, at 5 Mbps. |
| `boot.sh` | 4 | It has a full tablet, and easier queries than `trials memory`. |

**The VM's host was busy during runs 2 and 3 of c4db1557.** The VM's cores waited for it for 384 and 199 s in all, against 1 to 32 s
in the other runs. That may explain some of their worse figures, but no run was repeated to find out.

## Figures
Each cell lists runs 1, 2 and 3.

| | 0.5.0 | c4db1557 |
| --- | --- | --- |
| The cores' wait for the host, s | 1, 32, 12 | 15, 384, 199 |
| **Overload:** the capacity, captures a second | 17,578, 14,424, 14,432 | 12,476, 6,169, 9,903 |
| Polls refused to those 1,200 clients | 0, 0, 0 | 864, 1,947, 1,453 |
| 8,000 clients: share of that capacity from 90 s on, % | 1, 1, 1 | 84, 104, 86 |
| The same from 30 s on, % | 1, 1, 1 | 74, 89, 75 |
| Clients caught up by 320 s | 4,544, 3,788, 4,022 | 6,677, 5,622, 5,635 |
| The checker | all passed | all passed |
| **A slow node,** from 40 s after it slows: the links, % | 94.0, 88.3, 90.4 | 93.7, 91.9, 93.5 |
| The longest stall, s | 2.5, 12.9, 11.1 | 2.4, 12.9, 4.0 |
| Refusals | 0, 630, 330 | 0, 156, 2 |
| The longest stall in the first 40 s, s | 2.8, 11.1, 10.6 | 2.4, 2.9, 7.7 |
| The checker | all passed | all passed |
| **A first download:** its length, s | 23, 18, 24 | 19, 15, 20 |
| Search p99, ms | 54.9, 73.5, 155.5 | 70.0, 46.2, 46.5 |
| The slowest search, ms | 1,034, 2,558, 306 | 1,175, 239, 403 |
| Pages of 4 KiB read, p99 | 1,188, 1,002, 1,186 | 892, 522, 871 |
| Recall | not graded | not graded |
| **Seeding from a newer bundle:** its length, s | 17, 17, 19 | 19, 19, 24 |
| Search p99, ms | 5.8, 5.4, 11.9 | 2.1, 9.3, 5.0 |
| The slowest search, ms | 36, 49, 41 | 15, 16, 17 |
| Pages read, p99 | 128, 117, 128 | 14, 14, 14 |
| Recall | all 1.000 | all 1.000 |
| **A move:** its length, s | 12, 10, 13 | 12, 27, 18 |
| Search p99, ms | 21.0, 19.3, 41.4 | 6.9, 13.3, 10.8 |
| The slowest search, ms | 82, 238, 87 | 18, 33, 24 |
| Pages read, p99 | 571, 138, 62 | 26, 29, 26 |
| Recall | all 1.000 | all 1.000 |
| **A shift change:** searches | 4,145, 4,107, 4,105 | 4,130, 4,144, 4,072 |
| Search p50, ms | 2.57, 2.55, 2.56 | 2.68, 3.42, 3.12 |
| Search p99, ms | 5.24, 5.06, 5.02 | 5.31, 7.94, 8.38 |
| The slowest search, ms | 31.7, 42.7, 31.5 | 7.8, 16.8, 17.8 |
| The most pages read by a search | not counted | 101, 92, 105 |
| Recall | 0.9936, 0.9936, 0.9945 | 0.9953, 0.9944, 0.9938 |
| The checker | all passed | all passed |
| **A boot:** the slowest search, ms | failed, failed, 9,921 | 886, failed, failed |
| In the run that finished: the first search; p99; p50, ms | 9,921; 578; 4.5 | 377; 475; 4.0 |
| Searches in 45 s; time to open; time busy | 562; 82 ms; 40.0 s | 813; 137 ms; 10.8 s |
| Recall in 300 searches | 0.998 | 0.998 |

The four failed boots ended with `HTTP Error 504: Gateway Timeout`. Only that line was kept, so the call that failed is unknown.

## Targets
A target counts as met only if every run that finished met it.

| Must | Verdict |
| --- | --- |
| Overload: 80% of the capacity from 90 s on | Met, against each run's own capacity. That capacity was 29 to 57% below 0.5.0's in the run before it. |
| Overload: all caught up in six minutes | Not measured. At 320 s, 17 to 30% had not caught up. |
| A slow node: 93% of the links, and no stall over 5 s | Missed in run 2, and met in the other two. |
| A first download: p99 of 10 ms | Missed in every run. |
| A seeding: p99 of 10 ms | Met, on the easier workload. |
| A move: p99 of 10 ms | Missed in runs 2 and 3. |
| Those three: 25 MB read | Met at p99, with 3.7 MB at most, on the easier workload. |
| A shift change: the slowest search in 15 ms | Missed in runs 2 and 3. |
| A shift change: 100 pages read | Missed in runs 1 and 3, by 1 and 5 pages. |
| A shift change: p99 no slower | Missed: level in run 1, and over half as slow again in runs 2 and 3. |
| A boot: the slowest search in 1 s | Met in the one run that finished, on the easier queries. |
| 40,000 clients with nodes lost, their tail and the store's `GET`s | Not measured here. |
| The model of the A55 | Not measured here. |

No aim beyond these held in all three runs.
