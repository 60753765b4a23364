# What a retrain sends

All figures are for 2 million real text vectors and 2,048 cells, from single runs on a busy machine.

## Send the moves, or recompute them?

A tablet must end with exactly the cloud's cells. It can be told each record's new cell. Or it can
be sent the centroids, and assign its decoded codes in integer arithmetic that the cloud repeats.
Commit 9be0a17 has both, as the example `moves`, and dacd209 removes it. That is the computation
alone: recomputing was never wired into the protocol.

| | Download | Tablet's processor time, x86 | Distortion |
| --- | ---: | ---: | ---: |
| Moves (29% of records move) | 988 KB | 0.05 s | 1 |
| Recompute, among the old cell's 8 nearest centroids | 445 KB | 4.1 s | 1.008 |
| among 32 | 445 KB | 3.9 s | 1.004 |
| among 128 | 445 KB | 9.8 s | 1.002 |
| among all | 445 KB | 81 s | 1.000 |

The 445 KB is the entropy of the 8-bit centroids' change. Recomputing saves 22 s of link time. But
it reads all 650 MB of codes on a tablet whose memory is needed by search, takes several times as
long on its cores, and makes every floating-point step of decoding part of the protocol. A tablet
with one damaged record couldn't finish. The moves won.

## Why did 29% move, with no drift?

Each centroid was the mean of only 64 sampled records, so most of its motion was noise. Going only
part of the way averages the weeks' samples. Centroids that go far, because they were moved to
crowded places, still go all the way.

| Rounds | Share of the way | Records moved, week 1 | Week 4 | Held-out distortion, week 4 |
| ---: | ---: | ---: | ---: | ---: |
| 4 | 1 | 30% | 23% | 0.6279 |
| 1 | 1 | 21% | 17% | 0.6289 |
| 2 | 0.5 | 15% | 11% | 0.6245 |
| **1** | **0.3** | **9%** | **6%** | **0.6267** |

I expected to trade fit for bytes, but the damped centroids fit better. This takes away most of
what recomputing would have saved.

I also considered leaving a record in its cell unless another is clearly nearer. It would move fewer
still. But a later near-duplicate would go to the nearest cell, not see its twin, and get too coarse
a code. It was not tried.

## What "worse" means

A tablet's leaves don't depend on cells, and an epoch changes no code. So no epoch can make a search
worse, and a canary that measured recall would measure noise. What an epoch can spoil is how well
cells hold neighbours together, so the canary's test is its records' distance to their centroids.

My first test used the canary alone, and the mean. Writing a case for it showed that it would refuse
the very retrain that matters: when new regions arrive, the largest must give up centroids to them,
and would have vetoed that for ever. It now takes the median, and the whole sample must be worse too.

## When an epoch is trained

| An epoch is trained | If |
| --- | --- |
| by `cellsync retrain`, and weekly | the cloud has 100 records |
| before an import | the import has over 8,000 records, and over twice what the last epoch was trained for |
| when a region outgrows its cells | its one cell passes 8,000 records; later, a cell doubles and passes 32,000 |

A new epoch is tried on the largest region first. It is dropped if the median squared distance to a centroid grows by 15%, both for that region and for the whole sample.
