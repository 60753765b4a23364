# Skipping most of a leaf

## Problem

A query on 2M text scanned 14,700 codes, and 22,800 at p99, at the speed of memory. Estimating
[every leaf](own-vector.md) then added 830 KB. Smaller leaves scan less, but each must be estimated.

## Guides

A block is 16 codes. If those are alike, one more code for their mean says whether the block is worth reading. NumPy,
2M text, the same budget for every query; codes scanned for a routing recall of 0.97 and 0.98:

| Ranking | Small leaves (16,500) | Three times as large |
| --- | --- | --- |
| whole leaves | 15,200 / 24,800 | 30,900 / 47,500 |
| blocks of the first 200 or 130 leaves, by their exact means | 5,500 / 9,500 | 8,500 / 13,600 |
| … by one-bit codes of the means | 5,900 / 10,400 | 8,800 / 14,900 |
| … with no allowance for a block's spread | 8,000 / 13,000 | |

A block's mean explains a fifth of its members' variance, and a one-bit code of it is nearly as good. Guides add a
sixteenth to the leaves. When a leaf is rewritten, its old members are sorted by their signs, so no record is read.

## It gained less than that

The codes halved, but a leaf that is opened costs as much as 80 codes, and there are as many of those as before.
Median and p99 of one busy machine, in turn where a row has two figures:

| Walk, 2M text | µs | Codes | Leaves opened |
| --- | --- | --- | --- |
| whole leaves, half of the branches (before) | 175 / 305 | 14,700 / 22,800 | 67 / 121 |
| blocks, in batches picked by bisection | 156 / 320 | 6,500 / 12,800 | 92 / 233 |
| blocks, from a bucket queue | 147 / 309 | 5,600 / 11,100 | 83 / 177 |
| … with leaves of 192 rows, a third of the ranked blocks scanned, and one kernel call (chosen) | 129 / 255 | 6,400 / 11,200 | 57 / 117 |

Batches opened leaves for blocks that were never scanned, and picking them took 22 µs. Ranking 2.5 to 4 blocks for
each one scanned comes to the same time; 1.5 is a fifth slower. So guides paid for exact routing and a little more.

## Queries that are near nothing

Random directions on 2M text scanned every block. Ranks count 0.35 of a group's spread against it, which suits a
query whose neighbours share its topic. For one with none, about 0.7 is right, and the difference was twice the
signal. The best estimates are also the luckiest, so the limit was too tight. Such a query now walks again, ranked for
chance, and scores as it goes. The full codes allow 0.961:

| Second walk | Recall | p50 / p99, ms |
| --- | --- | --- |
| none: every block of both copies | 0.955 | 55 / 68 |
| until chance leaves a twentieth of a hit | 0.952 | 10 / 37 |
| … a fiftieth | 0.959 | 18 / 43 |
| … a hundredth, and no hit came late | 0.960 | 29 / 56 |
| … but past a 24th of the rows, every first copy in order (chosen) | 0.959 | 17 / 21 |
| … on two threads (39b1c8a, removed by d4baf97) | 0.959 | 20 / 27 |

The third row looked best until photos gave 0.941 with it: real data has luckier directions than chance allows for.
A block that is picked by rank costs four times one that is read in order, so ranking stops paying early.

A query that is lost among chance hits used to finish its first walk, begin the second, and only then scan every first copy.
On 100,000 rows that was 220,000 codes. It now goes to the whole scan as soon as that is certain: 127,000 codes, and 1.1 ms
for 2.4 at the same recall (0.974 and 0.975). On clusters of Zipf-distributed size, p99 went from 1.9 to 1.1 ms.

Threads lost as built: a step is one branch, about half a millisecond's worth at most, and waking a thread costs a good
part of that. Larger steps would scale, but searches would then share a pool with upkeep, whose steps take up to 260 ms.
