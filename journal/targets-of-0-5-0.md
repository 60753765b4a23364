# The targets of release 0.5.0

Each target is listed as met, missed or not measured. A *must* was asked of this release, and an *aim* was to be pursued after it. Times of searches are p99s, unless they say otherwise.
[The benchmarks](../docs/benchmarks.md) have the methods. The notes on [a search's time](where-a-searchs-time-goes.md#what-stands-in-the-way) and [the fleet's](where-the-fleets-time-goes.md#what-stands-in-the-way) say what stands in the way of each miss.

[The known issues](../README.md#known-issues) and [the open bugs](bugs/README.md#open) list what is still wrong, and [the promise check](promise-check-of-0-5-0.md#on-the-final-code) has its verdicts.

## Search

| What | Must | Aim | Measured | Verdict |
| --- | --- | --- | --- | --- |
| Recall@10 of each kind of query | 0.96 | | 0.99 on generated sets and on real texts | Met. Photos were not measured, and [known issues](../README.md#known-issues) miss it. |
| The true best hit is found | 99% | | [99.9% or more](../docs/search.md#cost) on real texts | Met |
| The shift change on x86, generated vectors | 2.5 ms | 1 ms, and 2 at p99.9 | 2.8 to 3.4 ms in all, and 3.1 to 3.8 for the slowest kind | **Missed** |
| The same on real texts | 2.5 ms | 1 ms | No idle machine had the texts. On a busy one, the p50 was 1.3 to 1.7 ms for typed queries and 2.3 for noisy ones, and the p99 4.0 to 7.9. | Not measured on an idle machine, and **missed** on the busy one |
| The same over HTTP, from when due | 8 ms | 3 ms | 5.2 to 7.9 ms. Until the tablet had caught up, one run of three had 19.7. | The must is met, over the whole shift change. |
| Under a filter, on x86 | | 3 ms | 3.3 to 6.6 ms for the slowest filter | **Missed** |
| Four modelled Cortex-A55 cores beside a sync | 12 ms | 8 ms | [7.8 to 12.0](../docs/arm-model.md#results) for eleven kinds of text, 14.6 for the start of a word and 24.2 for noisy queries | **Missed** by those two, and by scattered queries at 14.9 |
| The same under any filter | 15 ms | 10 ms | 6.9 to 13.3 for fault notes, and up to 16.4 for the start of a word | **Missed** |
| The same for a topic of under ten records | 20 ms | 15 ms | 19.1 for a weak trait of ten | The must is met. |
| Random directions on real text | | 4 ms | A p50 of 5.2 ms on a busy machine | **Missed** |
| Topics of under ten records, on x86 | | 4 ms | 1.9 ms among 200,000 records | Not measured at full size |
| Data with no structure | | one pass over the signs | Recall is 0.994. | The bytes were not measured. |
| A camera at 30 searches a second | 0.2 cores | 0.1 | 0.10, for easy queries with no cap. Under the cap, [the main job's queries](outlines.md#what-each-change-gains) took 0.19. | The must is met. |
| During a first download, a rebuild, a move or mass deletes | 5 ms | 3 ms | 11.6 ms, 8 to 10, 29, and 3 to 5 | **Missed** |
| Under a cap of 512 MB | 15 ms | the same on eMMC | 4 to 14 ms, but 15.5 and 18.2 for scattered queries in two runs. On eMMC, held-out ones take 14 and scattered ones 125. | **Missed** by scattered queries. Real texts were not measured. |
| Held-out queries under 256 MB | | 15 ms, on eMMC too | 9.6 ms, and 13 in the model of eMMC | Met |
| Beside SymphonyQG on one core, typed queries at equal recall | its p50 | half of its p50 and p99 | 2.3 / 4.1 ms at 0.995, against 5.4 / 8.5 at its highest recall of 0.991 | Met on a busy machine, but [only at that recall](peer-comparison.md#release-050). At 0.97 SymphonyQG is five times as quick. |
| A hot cell; half the region deleted | | 1.5 times a fresh index's | 1.1 to 1.5 at once, and 1.0 to 1.1 after upkeep | Met at a third of full size |

## A tablet

| What | Must | Aim | Measured | Verdict |
| --- | --- | --- | --- | --- |
| From a bundle to full speed, processor seconds | 30 | 20 | 40 and 41, with payloads of 200 bytes under the cap; 18 with tiny ones and no cap | **Missed** |
| Disk | 1.4 GB | 1.3 GB | 1.36 to 1.37 GB on generated vectors, and 1.47 on real texts | The must is met on the first, and **missed** on the second. |
| Heap, besides planes | | 100 MB | 720 MB in all, of which [416 are outlines](where-a-searchs-time-goes.md#what-the-heap-holds) and about 240 planes | **Missed,** unless outlines count as planes |
| Open to first answer, after a crash too | | 300 ms | 140 ms after a crash, on a busy machine | Met |
| A durable add | | 2 ms over the disk's own | 0.84 ms in all | Met |
| A retrain | | 1 MB, 2 s and 25 MB written | 0.24 MB, 0.06 s and 1.6 MB at a third of full size, and 0.7 s at full size | Met |
| An insert of real text; a delete | | 420 bytes; 16 | 437 with its id, on generated vectors; 9 | The insert was not measured on text. The delete is met. |
| An idle online tablet | | 2 MB a day; a delete in 2 s, or 15 s after a silent loss | [1.6 MB, and those times](../docs/links.md#leaving-a-lost-node), on a virtual clock | Met for a tablet with one region |
| One full tablet, caught up and drained | | 120 s; 922 s | 114 s; 860 s | Met |

## The fleet

Six nodes of 8 cores could not be shown to carry it. The figures of 40,000 clients are from one run on 16 smaller nodes, of which three were lost.

| What | Must | Aim | Measured | Verdict |
| --- | --- | --- | --- | --- |
| The checker, with 40,000 clients | passes | | It passed. | Met |
| Confirmed, of what the links offer | 90% | | 89.4%, or 852 MB/s | **Missed** |
| The same with three of six nodes lost | | 90% | 91.5% with 1,800 clients | Not measured at full size |
| A confirmation's p99 | 3 s | | 3.7 s | **Missed** |
| The longest stall for a lost node | 5 s | | 22 s for a client soon after the loss and 30 s later, and 11 for a region | **Missed** |
| 99% caught up | 120 s | | 130 s | **Missed** |
| Drained | | 99% within the raw time of 922 s | 1,050 s | **Missed** |
| 100,000 clients, on nodes that can carry a fifth | 90% of that within a minute, no poll refused, none starved | within 30 s | 8,000 clients at six times the capacity confirmed under a tenth of it, and 4,534 starved. No poll was refused. | **Missed** by far, at a smaller size |
| A node's seconds for a GB | 20 | 10 | 23.4 | **Missed** |
| Its memory for a client | 150 kB | 100 kB | 449 kB | **Missed** |
| Its sockets for a client | 2 | 1 | 2.02 | **Missed** |
| The store's `GET`s a second | 2,000 | 1,000 | 2,952 | **Missed** |
| One region with a third of the fleet | | | 93.8% with 1,800 clients | Not measured at full size |
| Six full regions among 294 small ones | | | | Not measured |
| The driver's seconds for a GB | 12 | | [16 to 18](the-fleet-across-machines.md#what-the-driver-costs) with the stand-in, for uploads alone | **Missed** |
| Import of a region | | 60 s on 8 cores | 24 to 45 s on 32 cores | Not measured on 8 |
| The ordinary day | | 50 objects a second; a backup in an hour; one job promotes it | [Release 0.3.0's figures](earlier-figures.md#the-ordinary-day) | Not measured |
| Lost or doubled captures, returned deletes, mixed versions, failed searches | none | | None in these runs | Met here. Other tests show the [known issues](../README.md#known-issues). |
