# Figures of earlier code

These left [the benchmarks](../docs/benchmarks.md) because they were replaced or not taken again. [The last section](#release-030) has release 0.3.0's. The others are of commit c35b7ec or of release 0.2.0, unless they say otherwise.
"Now" and "today" mean the time of each run. A small VM had 8 cores of an AMD EPYC, and the large one 32.

## The main job

One full tablet of generated vectors reconnects after three days and a retrain, as [the fleet](../docs/fleet.md#the-shift-change) describes.
`cellsync fleet --preset short --idle-s 2 --kbps 5000` does that on a quick link, with 150 searches a second. Commits efe4a8d6, which searches as 0.2.0 does, and 9a5d812a each ran three times in turn,
on an otherwise idle large VM. Each cell is the range of the three. Every promise held in all six.

| Search during the shift change | Before: p99, ms | Now: p50 | p99 | Recall@10 |
| --- | ---: | ---: | ---: | ---: |
| **All unfiltered kinds** | 6.1 to 6.4 | 0.8 | **2.8 to 3.3** | 0.978 to 0.979 |
| The same over HTTP, from when each was due | 17 to 24 | 1.3 to 1.4 | 5.2 to 5.7 | |
| Held-out | 4.3 to 5.3 | 0.6 | 3.6 to 3.7 | 0.989 to 0.993 |
| Scattered | 6.0 to 7.1 | 0.9 to 1.0 | 2.3 to 3.0 | 0.965 to 0.966 |
| Mean of three | 6.3 to 6.8 | 0.9 | 1.9 to 3.0 | 0.972 to 0.976 |
| Noisy | 6.1 to 6.3 | 0.7 to 0.8 | 1.6 to 1.7 | 0.983 to 0.984 |
| Scattered, under a filter that passes 50% | 7.4 to 9.3 | 1.1 to 1.2 | 3.3 to 4.4 | 0.963 to 0.974 |
| … 10% | 10.7 to 12.1 | 1.4 to 1.5 | 3.9 to 4.7 | 0.973 to 0.976 |
| … 1% | 9.0 to 10.4 | 2.6 to 2.7 | 5.6 to 5.9 | 0.988 to 0.990 |
| … 0.01%, whose p99 has risen | 1.5 to 2.4 | 0.7 | 3.7 to 3.8 | 0.986 to 0.989 |

| The tablet | Before | Now |
| --- | ---: | ---: |
| Heap at its peak | 56 to 61 MB | 48 to 51 MB |
| Disk in use | 1.26 GB | 1.29 GB |
| The import before it | 23 to 31 s | 22 to 24 s |
| The first download and its upkeep | 79 to 85 s | 95 to 99 s |

Plain `cellsync fleet` runs at 200 kbps. These figures are from a small VM and commit c35b7ec. Every promise held, through 13 cuts and a crash.

| At 200 kbps | |
| --- | ---: |
| Caught up, after downloading 2.12 MB | 88 s |
| Drained, where the raw time is 922 s | 864 s |
| First answer after a crash | 57 ms |
| An add over HTTP, p99 | 7.9 ms |

## A tablet as it really is

These are [trials](../docs/recall.md) of a full tablet of real text, on the large VM.

### During other work

`trials work --data data/text --vectors 2020000`, with a search every 10 ms. The upgrade needs `--cases upgrade --old-binary FILE`.

| During | Takes | p50, ms | p99, ms | Why |
| --- | ---: | ---: | ---: | --- |
| nothing | | 1.5 to 2.0 | 3.1 to 5.4 | |
| a first download and its rebuild | 70 s | 1.6 | 6.0 | |
| the warming after seeding | 5 s | 2.1 | 14 | Pages are being loaded and mapped. |
| the deletion of half the region | 2.1 s | 1.3 | 2.6 | |
| the upkeep after that | 32 s | 1.7 | 3.8 | |
| the upgrade from 0.1.0 | 49 s | 4.6 | 20 | The old files don't fit the cap, and for 16 s there is no stop rule. |

A reassignment was timed on commit 797ad44d at half the size, by `trials work --cases reassign --vectors 1000000 --memory-mb 540 --queries 200`, on a Xeon VM whose other cores and disk were busy.
The download took 75 s, with a p50 of 6.3 ms and a p99 of 26: two regions don't fit the cap, and each search scans all of the new one. The rebuild after it took 58 s, with 3.5 and 7.5 ms.

Seeding takes 29 processor seconds from the bundle to full speed, and a first download 74. The word index adds about 4 to each. Deleting 20,200 records takes 0.1 s. The heap stays under 100 MB, and the
address space is 1.1 times the files. By `trials growth --dim 64 --vectors 1000000,10000000`, ten times the records take 11 times the processor time.

### When memory is short

`trials memory --data data/text --vectors 2020000 --queries 200`, and with `--memory-mb 256 --kinds held-out --queries 2000`. The model of eMMC serves 165 requests in 15 ms.

| Cap | Queries | p50, ms | p99, ms | Disk requests, p99 | On eMMC, p99, ms |
| --- | --- | ---: | ---: | ---: | ---: |
| 512 MB | held-out | 1.6 | 4.6 | 247 | 23 |
| | fault-note | 2.9 | 6.4 | 341 | 31 |
| | the other typed kinds | 1.7 to 3.9 | 5.4 to 9.2 | 268 to 965 | 24 to 88 |
| | noisy | 10 | 34 | 4,353 | 396 |
| | random | 55 | 112 | 13,948 | 1,268 |
| | filters of one value | 1.2 to 5.0 | 1.7 to 9.4 | 9 to 386 | 1 to 35 |
| | a filter of 140 values, with 28,000 matches | 6.0 to 7.5 | 12 to 27 | 307 | 28 |
| 256 MB | held-out | 4.7 | 23 | 1,068 | 97 |

Under `cellsync fleet --preset bench --memory-mb 256` on a small VM, p99 is 18 ms.

Commit 0ea5c2f4 reranks less. The folder that `cellsync fleet --preset short --dir DIR` leaves was opened by `cellsync device` under each cap, and asked 2,400 of that run's
searches about 3 ms apart. That was on a Xeon VM whose other cores and disk were busy, so the pages are the better guide.

| Cap | Unfiltered: p50, ms | p99, ms | Pages read at p99: held-out | scattered | the worst filter |
| --- | ---: | ---: | ---: | ---: | ---: |
| 2,000 MB | 1.4 | 6.9 | 0 | 0 | 0 |
| 1,000 MB, which holds two thirds of the payloads | 1.9 | 25 | 13 | 14 | 13 |
| 512 MB | 12 | 74 | 138 | 559 | 680 |

After a power loss on a disk of 600 reads a second (`--memory-mb 1000 --slow-disk 600 --gap-ms 1000`), the tablet opens in 0.23 s and is warm after 20 s. Until then a search waits for its own
reads alone, which is 0.33 s at the median and 3.5 s at worst.

### A year

`trials year --vectors 1000000 --churn 4200 --queries 500 --week-s 15` is half a full tablet, of generated vectors. Through 52 weeks recall stays at 0.986 or more, the heap under 73 MB
and the index under 660 MB. A week's p99 is 3.0 ms at the median and 6.6 at worst, and is over 4 ms in 7 weeks. That is the searching thread's
processor time. The year has not been run at full size.

Today's code has run a quarter of a full tablet, by `trials year --vectors 500000 --churn 2100 --captures 700 --keep-captures 30000 --queries 300 --week-s 15`. Recall stayed at 0.989 or more
through 52 weeks of new topics. The machine was too busy to time it.

## Each interface

`python tools/time_calls.py BASE.npy QUERIES.npy` on the large VM, with held-out queries back to back. These are p50 / p99.

| Call | Through | 10,000 records | 2M records |
| --- | --- | ---: | ---: |
| A search | Rust | 39 / 99 µs | 256 / 882 µs |
| | Python | 41 / 101 µs | 259 / 886 µs |
| | HTTP | 132 / 244 µs | 322 / 873 µs |
| An add | Python | 259 / 485 µs | 242 / 637 µs |
| | HTTP | 446 / 705 µs | 430 / 881 µs |
| 1,000 adds in one call | Python | 62 / 87 ms | 54 / 87 ms |
| | HTTP | 102 / 116 ms | 84 / 107 ms |
| | the CLI's `import`, into the cloud | 84 / 151 ms | |

An add from Rust, by the `tablet` example, has a p99 within 0.7 ms of the disk's own append and sync. A large add is indexed at a low priority, so 1,000
records can take over a second while other programs keep every core busy.

`python tools/alternatives.py data/text/base.npy data/text/queries.npy` compares [other products](../docs/alternatives.md) on 100,000 texts.

| Product | Recall@10 | p50, µs | Filtered: recall | p50, µs |
| --- | ---: | ---: | ---: | ---: |
| cellsync | 0.994 | 120 | 0.994 | 70 |
| Qdrant Edge 0.9.0 | 0.993 | 777 | 1.000 | 250 |
| ObjectBox 5.0.0, asked for extra hits | 0.993 | 1,012 | 0.996 | 12,724 |

## The cloud

| Command, on a small VM with a folder as the store | Result |
| --- | --- |
| `cellsync fleet corpus` | A region of 2M vectors is imported and published in 23 s, and retrained in 4.7 s. At p99 a change is confirmed in 7 ms and published in 38 ms. A node's heap peaks at 1.7 GB. |
| `cellsync fleet corpus --vectors 1000 --churn-s 1 --upserts 1500000` | The upserts take 105 s, and a read beside them waits 4.2 s at most. The node writes 8.2 GB and reads 61 GB. That was before it kept [copies for bulk loads](../docs/publishing.md#bulk-loads), with which this has not been measured. |
| `cellsync fleet faults` | Every promise holds through 13 faults, and no write waits a second. |

## Measured only on release 0.1.0

These have not been taken again.

| What | Method | Result |
| --- | --- | --- |
| 1,000 tablet processes | `cellsync fleet --cloud URLS --part I/N --mixed-epochs` on 13 machines, with 3 nodes and Ceph | Every promise held through 14,568 cuts and 103 crashes. 99% had caught up in 83 s, and drained in 887 s. The chart is below. |
| Faults across machines | `cellsync fleet faults --cloud URLS --remote-tablet ...` for 900 s, with 3 nodes and Ceph on 4 machines | Every promise held. A lost node delayed writes by 3.5 s at most, and a fault of the store by its own stall and 1.1 s more. |
| 60M vectors | `cellsync fleet corpus --regions 3,30` on 3 nodes and Ceph | The import took 18 minutes, a retrain 171 s, and the store 141 GB. That extrapolates to 1.4 TB for 600M. |
| A region that shares | `cellsync fleet share` on real text | A capture costs each tablet about 440 bytes, so 200 kbps is full at 4.9M a day. |
| A plain index of 2M | adds of 10,000 at a time, on 8 cores | The adds took 150 s and 239 MB of heap, and an open 360 to 500 ms. |
| The codec, at 384 dimensions | `cargo bench -p cellsync-codec` on a Xeon | Projecting took 0.5 µs, encoding 21 µs, decoding 155 ns and scoring 45 ns. |

![The share of 1,000 tablets that had caught up and drained, by link-up time](../docs/convergence.svg)

## Release 0.3.0

These were taken at various points of its development, with its stop rule and its smaller codes. Each is from one run, unless it says otherwise.

### Recall on any data

These are [trials](../docs/recall.md) through a node and a tablet, by `trials recall --real data/photos --queries 500` on the large VM. Most sets have 200,000 generated records.
Each figure is the lower of those before and after upkeep.

| Data | Recall@10 |
| --- | ---: |
| 100,000 real photos | 0.995 or more |
| Random directions among topics | 0.972 |
| No structure | 0.979 |
| Every other set | 0.982 or more |

#### Under strain

`trials strain --vectors 700000 --queries 1000` is a third of a full tablet. The large VM was busy, so each p99 is a ratio to that of a fresh tablet, timed in turn.

| Case | Recall@10 | p99 at once | After upkeep |
| --- | ---: | ---: | ---: |
| A hot cell | 0.996 | 1.3 | 1.0 |
| Held captures | 0.995 | 1.6 | 1.1 |
| Half deleted at random | 0.995 | 2.1 | 1.1 |
| Half deleted by topic | 0.993 | 1.6 | 1.2 |

An insert costs 342 bytes of download, and a delete 9. A retrain costs 0.24 MB, 0.08 processor seconds and 1.6 MB of writes.

### Each interface

`python tools/time_calls.py BASE.npy QUERIES.npy` ran on four cores of a busy Xeon VM, with 10,000 texts and held-out queries back to back. These are p50 / p99.

| Call | Rust | Python | HTTP |
| --- | ---: | ---: | ---: |
| A search, µs | 208 / 344 | 223 / 367 | 541 / 1,484 |
| An add, ms | | 0.46 / 1.3 | 2.2 / 9.8 |
| A delete, ms | | 0.77 / 2.5 | 3.0 / 9.4 |
| 1,000 adds in one call, ms | | 98 / 182 | 210 / 282 |
| 1,000 deletes in one call, ms | | 7.3 / 18 | 9.9 / 33 |

A large add is indexed at a low priority, so 1,000 records can take over a second while other programs keep every core busy.
From Python, a first download and its upkeep took 0.75 s for those texts, and 93 s for 2M on six cores.
`tools/alternatives.py` compares [other products](../docs/alternatives.md). [Its last results](#each-interface) are of an earlier release.

### The cloud

The main job's region of 2M vectors is imported in 22 to 24 s on the idle large VM.

#### Bulk work

These ran on eight cores of a busy Xeon VM, with one node and a folder in memory as the store. The first two rows are from `cellsync fleet corpus --dir D`, and then `backup` and `verify` of `D/store`.
**600M vectors have not been run.** The last row is the second times 300, and leaves out a real store's delays.

| Corpus | Import | A change is published, p99 | Retrain | Backup | `verify` | Store | A node's heap |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 10M vectors, by `--regions 5 --dim 8 --churn-s 20` | 105 s | 322 ms | 43 s | 12 s | 34 s | 9.4 GB | 1.7 GB |
| 2M of 384 dimensions | 48 s | 45 ms | 17 s | 6 s | 13 s | 5.9 GB | 2.0 GB |
| 600M of 384 dimensions, extrapolated | 4 hours | | 85 minutes | 30 minutes | 65 minutes | 1.8 TB | |

With `--vectors 1000 --churn-s 1 --upserts 1500000`, the upserts took 613 s, and a read beside them waited 15 s at most. The node read 2.5 GB from the store, and wrote 8.2 GB.

#### The ordinary day

These are single runs on the large VM while it was busy with other work. All but the first and the last used [a bucket's delays](../docs/fleet.md#a-store-with-a-buckets-delays). Each link gives the method.

| What | Result | Target |
| --- | --- | --- |
| [Objects for online tablets' captures](upload-rounds.md) | About 22 a second, extrapolated from 4 regions to 300. An add is confirmed within 22 s. | 50 a second |
| [`verify`, `backup` and `restore`](updating-a-backup.md#times) of 300 small regions | 10, 15 and 30 s | 30 s each |
| An update of that backup | 24 s, and then 3,100 objects a second. Bulk is copied at 410 MB a second. Extrapolated, a day of the fleet takes over 40 minutes, plus its listings. | An hour |
| [The manual's promotion job](the-promotion-job.md), on one region with 2M captures | 9,900 captures a second | 10,000: **missed** |
| Promoting ten old ids there | 0.55 to 0.65 s, and 0.9 s on a node that has just started | 0.5 s: **missed** |

### A tablet's sync

`cargo test -p cellsync-field an_unchanged_region -- --nocapture` runs a real device and node on a virtual clock, at 200 kbps with a round trip of 200 ms. An online tablet whose region is
unchanged takes 1.6 MB a day with TLS, TCP and IP headers, and a delete arrives in 0.35 s.

`cargo test -p cellsync-sync --test lost_node -- --nocapture` loses a node under 2,000 uploading tablets, on a virtual clock and on links that have cuts of their own.
It holds each stall under 5 s. On other seeds, 5 of 10,000 tablets with every URL passed that by up to 0.14 s.

| Tablets have | Their stall, p99 | Worst |
| --- | ---: | ---: |
| every node's URL | 4.4 s | 4.9 s |
| a balancer's | 4.3 s | 4.8 s |

### Filters

`cargo bench -p cellsync-index --bench filters -- DIR --repeats 60` finds the matches among 2M payloads of about 200 bytes. These are medians on four cores of a busy Xeon VM, without the search that follows.

| Filter | Milliseconds |
| --- | ---: |
| One value or one tag | 0.20 to 0.42 |
| A prefix, or a range of numbers or dates | 0.22 to 0.36 |
| Within 2, 20 or 100 km | 0.25, 0.29, 0.49 |
| Five conditions | 0.50 |
| Any of 1,000 values | 1.2 |

### Words

```sh
python -m tools.words data/text/base.txt data/words
cargo bench -p cellsync-index --bench words -- data/words
```

These search 2M payloads with a real sentence each, with no vector, on an overloaded Xeon VM. cellsync had four cores, and its times are the median of three runs, with the worst p99 in brackets.
SQLite's FTS5 ran once, on one thread at a low priority, which inflates its times. *Found* is how often the record that a query was made from is in the top ten.

| `text` | p50 / p99, ms | Found | FTS5's p50, ms | Found |
| --- | ---: | ---: | ---: | ---: |
| An asset code | 0.07 / 0.09 (0.44) | 1.00 | 0.07 | 1.00 |
| … with a typo | 1.8 / 2.7 (6.2) | 0.94 | 0.04 | 0.00 |
| … with two words | 0.66 / 1.1 (3.2) | 1.00 | 520 | 1.00 |
| A part number | 1.1 / 1.2 (2.7) | 1.00 | 660 | 1.00 |
| One word | 0.63 / 1.1 (1.2) | 0.04 | 72 | 0.04 |
| Three words | 0.73 / 1.3 (2.8) | 0.53 | 1,100 | 0.48 |
| Six words | 1.2 / 2.3 (5.2) | 0.94 | 2,300 | 0.93 |
| A whole sentence | 1.9 / 3.8 (6.3) | 0.99 | 4,800 | 0.99 |

The target is a p99 of 3 ms. A whole sentence **misses** it in two runs of the three, and three other kinds in one.
A `match` of up to six words has a p99 of at most 1.6 ms, and one of a whole sentence 13 to 18 ms. The word index takes 110 MB.

### A thousand small tablets

`cellsync fleet --tablets 1000 --regions 20 --nodes 3 --vectors 2000 --captures 200 --changes 300 --mode mixed --mixed-epochs --cores 1 --memory-mb 0 --idle-s 0 --searches-per-s 1 --adds-per-s 0.05 --crashes 100`
ran on an overloaded large VM, with its files in memory. Every promise held, at a recall of 0.990. 99% had drained in 44 s, and had caught up in 287 s with up to 6.2 MB that their regions shared.
