# Stopping by proof

This replaces the rule in [witnesses.md](witnesses.md).

## Problem

That rule had over twenty fitted constants, and stopped unless it saw a known sign of doubt. Each new shape of data got past it: see [the bugs](bugs/searches-stopped-too-soon.md).

## Why nothing short of a proof will do

Let each row be a subject plus a direction of its own, and let a few rows of any subjects share that direction with the query. Leaves form around subjects, so those rows lie anywhere, and change no centroid or width measurably.
Until a search meets one, it sees just what it would see if they didn't exist. If it stops after a share `f` of the other leaves, it meets none of `m` such rows with a chance of `(1 - f)^m`, and then loses `m` hits.
For one row, a recall of 0.95 needs `f` to be a half, with nothing left for the codes to lose. So what a search has met can justify skipping little of what it can't rule out.

## What failed

Three rules that cost less were tried as floors under the old one. The set was 2M rows of 384 dimensions, each one of 4,000 subjects plus 1.2 times a direction. Fifty directions recurred twenty times, and fifty five times.
Each figure is the true recall of 300 queries, from `search_bench`.

| Rule | Twenty times | Five times | Fault notes among 2M texts | Their codes at p99 |
| --- | ---: | ---: | ---: | ---: |
| release 0.3.0's | 0.669 | 0.822 | 0.976 | 94,000 |
| at least 180,000 codes, which by extrapolation is 15 ms in the Cortex-A55 model | 0.673 | 0.870 | 0.981 | 193,000 |
| at least 100,000, and eight times what the latest hit took | 0.673 | 0.868 | 0.980 | 767,000 |
| at least 500,000 | 0.883 | 0.899 | | |
| **by proof** | 0.992 | 0.984 | 0.982 | 2,000,000 |

I had expected patience after a late hit to be the middle way. It broke 15 ms for text and gained next to nothing. Text alone gains little from the proof, and pays for it in full.

## The rule

A leaf is passed over only if its radius shows that no member can beat the worst hit. Under l2 that is the triangle inequality, under cosine the same for angles, and under dot the Cauchy-Schwarz inequality.
The ranking of blocks, the witnesses, the rivals, the slack, the ceilings, the query's own leaves and the case of sparse queries are gone.

The radius comes from the scales in the leaf's codes, and is about a quarter too large. An exact one would need a new layout of leaves, which every tablet would have to make again as it opened.

Calibration now chooses only the margin of the one-bit estimates.

## Recall

No constant was fitted to any seed of [the mixtures](../docs/recall.md#mixtures). Of 36 mixtures of 3,000 to 100,000 rows, the old rule failed three: two kinds got 0.81 and 0.90, and one row wasn't found by its own vector.
The new rule's worst kind got 0.990, and it lost no row. Three mixtures of 700,000 rows and one of 2M got 0.993 or more.
All three sweeps ran again at commit 7f1bed1c, after the codes had changed. The worst kind got 0.988, and no row was lost.

The texts here are 2M passages by MiniLM, with its weights quantized to int8. Held-out passages went from 0.984 to 0.989, and random directions from 0.956 to 0.959.

## Cost

`cellsync fleet --preset short --idle-s 2 --kbps 5000` ran three times in turn for release 0.3.0 and commit d87bedb2, on an otherwise idle EPYC VM of 32 cores. The two rates ran at once, on half of the cores each.
The checker found no broken promise in any run. Each cell is the range of the three.

| A full tablet in a shift change | 0.3.0 | By proof |
| --- | ---: | ---: |
| At 50 searches a second: p50 in the tablet, ms | 0.78 to 0.81 | 6.6 to 6.9 |
| … p99 in the tablet | 1.6 to 1.7 | 11.2 to 12.2 |
| … p99 from when a search was due | 2.5 to 2.6 | **25 to 29** |
| At 150 a second: p99 in the tablet | 1.6 to 1.7 | 10.8 to 11.9 |
| … p99 from when a search was due | 3.1 to 3.4 | **216 to 368** |
| … p99 in the tablet of scattered queries, under a filter of 10% | 2.3 to 2.6 | 13.7 to 18.5 |
| Recall@10 of scattered queries | 0.963 to 0.968 | 0.973 to 0.978 |
| Read from the disk, MB | 298 to 420 | 307 to 435 |
| The first download and its upkeep, s | 91 to 98 | 95 to 100 |

One search keeps all four cores busy, so searches that overlap wait for each other, and 150 a second is near what a tablet can answer.

A pass over 2M rows reads 119 MB. At the 3 GB/s of [the Cortex-A55 model](../docs/arm-model.md) that takes 40 ms before any computing, so 15 ms is missed there. The model itself wasn't run.
Nor were these measured: a node's search, which also checks every leaf that it reads, the first answer from a cold disk, and caps under 1 GB.

### Two limits on the codes scanned

Two tests held a search to 4,000 and 6,000 of about 20,000 codes, among topics whose noise is 0.9 of their centres' length. No proof by radius can meet that. A query's tenth hit is about 1.2 away, and another topic's
centre about 1.7. Less an exact radius of 0.9 that leaves 0.8, so any topic may hold a hit, and with rows that share the query's noise one does. Both limits now apply to a noise of 0.4, where the figures are 0.5 and 1.1. Recall is asserted at both.

## What might give time back

None of these was tried.

- **Dropping the residual lists and the blocks' centroids.** No search of this release reads them, yet rebuilds still make them, and they take disk and page cache. Tablets of 0.3.0 need them in the hints that they follow.
- **Screening a block by the first third of its signs.** That assumes nothing of the data, and might halve the bytes when the hits stand well out.
- **One pass for several queries that wait,** which would end the queueing.
