# What loading a region costs

## Problem

From a bundle to the end of upkeep, a full tablet took [67 processor seconds](leaves-from-cells.md#what-it-costs-now), where the target is 30 and the aim 20. A first download takes the same path.

All figures are processor seconds for 500,000 records of 384 dimensions with the main job's payloads, from `cellsync device --seed` until the status is no longer busy. The build had no link-time optimization.
The machine was a Xeon VM with a load of over 100, so they are well above those of an idle one. No full tablet was timed.

## Result

| On real texts, in turn | Until it opens | With upkeep | Times four |
| --- | --- | --- | ---: |
| Before | 11.7, 12.6, 11.9 | 14.1, 14.7, 14.2 | 57 |
| Now | 9.1, 8.8, 8.2 | 10.3, 9.8, 9.3 | 39 |

**So the target is still missed on that machine.** The folder has the same size to the byte, and searches read the same bytes.

## What each change gained

The gains come from profiles, by function.

| Change | Gain |
| --- | ---: |
| Calibration sweeps the leaves once for 32 trials, so each is read and checked 8 times and not 256. | 1.3 |
| A column numbers its distinct keys. Each string is then split into terms once for a shard, and a field's name is hashed once. Strings with no escapes aren't parsed again, and those with no point before a digit have no other readings. | 2.4 |
| The rows of a commit are indexed from their texts, and not read back from their pages. That takes up to 16 MB of heap during a load. | 0.4 |
| New keys are sorted at once, unless one is looked up. | 0.1 |
| One cell's points reuse the memory of the last's. Each was a fresh mapping before. | 0.3 |

The main job's notes have only 10,000 forms, so unique notes would gain less from the second row.

## What failed

- **Training a cell's k-means on a quarter of its points** saved 0.6 to 1.0, for 0.2% to 2.5% more bytes a search. But on data with no structure it took a search by planes to 1.102 times a plain scan's bytes, where 1.1 is allowed. One more round on all the points didn't mend that.
- **zstd at level 1** saves 0.2, and makes real sentences 4% longer. The disk is over its aim already.

## The roofline

| Work | Now | The least, by estimate | Why |
| --- | ---: | ---: | --- |
| Fields and words | 3.9 | 1.0 | Parsing 200 bytes at 400 MB/s, and about 30 keys and terms at 50 ns each |
| Leaves | 1.6 | 0.5 | Decoding and coding each point once, and five passes over it in bytes |
| The kernel | 1.2 | 0.5 | Mapping 300 MB and writing 370 |
| Compression | 1.2 | 1.0 | zstd alone takes 2 µs for a text |
| Calibration | 0.7 | 0.3 | 128M estimates from a core's own cache |
| Checksums, keys and the rest | 0.9 | 0.4 | |

That is 3.7, or 15 for a full tablet. The profile is flat now, with no function over 5%. The next gains are a parser that passes over a payload once, where nested objects now take three passes,
no numbering for columns whose keys never repeat, and k-means on points that are rounded to bytes once.
