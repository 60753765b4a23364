# Searching by bit planes

This builds on [stopping by proof](stopping-by-proof.md). [The table of risks](plane-table.md) has the test's arithmetic.

## Problem

To keep its recall on any data, release 0.4.0 read all 119 MB of one-bit codes for nearly every query. That is 40 ms on a tablet's cores, against a target of 15.
Every row must be looked at, but a look needs only the signs where the query is largest: about 40 of 384.

All figures are from `search_bench` on 2,020,000 text embeddings in 10,700 leaves, as MB read at p50 / p99. The machine was far too busy for times.

## Derived, not stored

Stored planes would need a format, a conversion, and a checksum for each part of a plane that a search reads. Derived ones are checked once, as they are made. They took under 1.5 s of upkeep after an open, on a busy machine.
They cost 250 MB of heap that can't be evicted, so an index goes without them if memory is short. Stored planes were not built.

Deriving from the leaves, and not from the 800 MB of full codes, means that a row's product with the centre is only estimated from its signs. Its product with its centroid is known under dot, and under cosine from its length, which leaves less to estimate.
The rest is covered by a *slack* on the least cosine. It costs 1% of the bytes with the mean as centre, and nothing at the origin under cosine.

A branch's planes never change. A leaf whose base has been rewritten is scanned as before, and one with a new delta has only that scanned. A row that is found both ways is scored once.
A tail of rows on the heap would read less, but would need deriving in every commit.

## What each choice gains

These are of 400 queries, each with one change from the first row. Recall was 0.994 for fault notes and 0.989 for noisy queries in every row.

| | Fault notes | Noisy |
| --- | ---: | ---: |
| A plain scan | 120 / 120 | |
| Centred on the mean, a risk of 1%, rounds of 1, 8, 48 and 256 leaves, and scouting | 20.9 / 30.1 | 38.0 / 73.4 |
| **Not centred** | **16.9 / 22.6** | **28.2 / 44.9** |
| A leaf's rows not sorted by length | 24.2 / 35.8 | 45.8 / 89.3 |
| A risk of 0.2% | 24.2 / 35.9 | 45.8 / 93.1 |
| A risk of 2% | 19.4 / 27.9 | 34.8 / 67.0 |
| No round of 256 leaves | 20.9 / 32.1 | 38.7 / 78.7 |
| A further round of 1,024 | 21.6 / 30.2 | 37.9 / 69.8 |
| No slack | 20.8 / 29.8 | 37.5 / 71.6 |
| No scouting | 20.9 / 30.1 | 38.0 / 65.0 |

A risk of 1.5% would fit the budget only if the estimate's risk overlapped with it, so the risk is 1%.

## Wrong guesses

- **Centring always helps.** It was the largest loss. The texts' mean is short, so it hardly shortens the query. But rows differ in their products with it, and a group is tested for the least of 32.
  My first choice among centres compared squared distances, and never tried the origin. Now each index derives the planes of 48 leaves for the origin, and for half and all of one, two and four means, and takes whichever would cost 32 stored rows the least.
- **Scouting pays.** Commit `1c559933` has a cheap first pass that looks for far better hits and vouches for nothing. Set to run whenever it could help, it took a rare trait alone from 22.0 / 24.2 to 16.8 / 19.2 among a million rows.
  But noisy queries went from 44.9 to 54.1 at p99, and random directions from 70.8 to 78.9. It could also make a query a sixth slower than a plain scan, so it went.
- **A line's groups should be alike,** since they share one number of planes. If each group had its own number, fault notes would cost only 5% less.

## Times

[The main job](../docs/benchmarks.md#the-main-job) on an idle machine went from a p99 of 16 to 21 ms to 5.9 to 7.9, at 6d86aa37. The target is 2.5.
Its p50 of 3.2 ms is three times the prototype's, for about the same bytes, and four cores would read 15 MB in under half a millisecond. It has not been profiled.
Even a filter of 0.01%, which reads no plane, has a p50 of 1.8 ms. So the suspects are what every search pays under the cap: reads of codes and payloads from the disk, and waking the helpers.

With the larger leaves, [the A55 model](../docs/arm-model.md#results) went from 13.5 ms to 12.2 for fault notes, and from 10.7 to 9.4 for held-out queries. Noisy ones stayed at 33.

## Tests

`tests/search/planes.rs` has small seeded copies of the sets that were made to defeat the test. They don't notice a least cosine that is 0.1 too high, since groups and early limits leave that much slack. The table has sharper tests of its own.
Among a million rows with rare traits, and with ten hits in far leaves that barely beat ten decoys, every kind had a recall of 0.994 or more.

## What is left

- Centroids and groups are 6.3 MB of every query with leaves of 190 rows. With 4,200 larger leaves they are 2.9 MB, and fault notes read 13.9 / 20.1. Four-bit centroids would blur the survivors' estimates.
- Under l2 the same texts read 21.5 / 32.5 for fault notes. A row's product with its centroid is then only estimated, and a group takes the least of 32 estimates. Grouping rows by that too should recover some.
- Noisy queries and random directions have poor tenth hits, and so need low cosines. Nothing here changes that.
