# Whitening residuals

## Problem

With residual lists, short typed queries still set the ceiling. The first 64 of text's 384 principal components hold 46% of the residuals' variance, and 34% of typed queries'. The last 128 hold 5% and 10%.
So k-means spends its directions where queries are comparatively weak.

## The change

A rebuild learns the residuals' covariance from 24 rows for each dimension, adds a *ridge* of a fifth of the mean variance, and multiplies each residual by the inverse of the Cholesky factor before it chooses a
direction. Only the lists' members change. Nothing is stored, and a search does nothing new. Rows that are added later choose their lists without it. Over 1,024 dimensions it is skipped.

Recall on 2M texts, without and with it, in one build of each:

| Kind | At 25,000 codes, 3.3 MB | Under the stop rule | Median codes under that rule |
| --- | --- | --- | --- |
| two letters | 0.944, 0.952 | 0.9655, 0.9686 | 39,900, 37,600 |
| word start | 0.957, 0.960 | 0.9728, 0.9754 | 31,500, 29,800 |
| word | 0.962, 0.966 | 0.9752, 0.9773 | 26,100, 25,800 |
| part number | 0.967, 0.972 | 0.9800, 0.9811 | 38,800, 37,700 |
| fault note | 0.958, 0.968 | 0.9780, 0.9795 | 39,200, 36,700 |
| misspelt note | 0.943, 0.951 | 0.9742, 0.9756 | 68,300, 67,500 |
| mean of five | 0.948, 0.948 | 0.9755, 0.9747 | 83,400, 82,100 |
| held-out | | 0.9875, 0.9872 | 13,100, 12,800 |

Doubling a scan of 25,000 codes gains about 0.016, so this is worth about a fifth of the codes. The stop rule takes most of it as recall, and its p99 stays at the ceiling.

| Elsewhere | Without, with |
| --- | --- |
| e5, 500,000 rows, 25,000 codes | word starts, the worst kind: 0.847, 0.877. Two other kinds gained, and five lost up to 0.006. |
| Generated, 40,000 codes | no kind moved by 0.001 |
| A rebuild with no rounds of k-means, on a loaded machine | 123 and 128 CPU seconds |

Ridges of 0.05 and 0.25 were level, and 1 gave a little over half the gain. Fault notes vary by 0.005 between builds that differ only in the order of their rows. That misled me
twice, so judge by several kinds.

## What gained little

[Links](walks.md) showed that hits lie near the good rows that a search has found. I expected that to improve the ranking with no storage. The NumPy figures are the codes saved on the real lists, with exact
centroids and weights fitted to the same queries, so they flatter.

| Idea | NumPy | In the product |
| --- | --- | --- |
| Ranking blocks by their likeness to the best rows so far, by those rows' other copies, and by a list's spread along the query | 7 to 10%, all together | |
| Ranking with a whitened query | 7% | |
| Sorting members into blocks by their whitened residuals | 9% | nothing |
| Sorting a list's members by their residuals from their own leaves | 11% | nothing |
| More swaps in that sorting | 7% | 0.0002 of recall, for 20 CPU seconds |
| Moving a block's centroid towards its members' circumcentre | 5 to 10% | 0.001 at best. A stronger pull cost means of five 0.023. |
| Weighing each residual by its squared cosine in the training | | nothing |
| Other weights for a block's variance | 11% | nothing |

The one-bit codes of the lists' centroids cost more than any of these gains. Exact ones would meet 97% of the hits in 371 lists, where those need 546. But a second code, or measuring more lists than are
opened, would by my estimate give back all but a twentieth of a search's bytes.
