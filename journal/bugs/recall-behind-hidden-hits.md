# Recall falls behind a filter that hides the best hits, and under a heavy weight

**How it showed.** An independent tester of the clients hid the hits already seen with `$not`, on 120,000 real texts. Recall was 0.948, 0.91, 0.83 and 0.47 with 50, 100, 200 and 1,000 hidden, and 0.93 and 0.87 with 100 and 200 deleted. A one-hot category that the query weights by 10 or 20 got 0.93 and 0.87,
and means of 5,000 centred unit vectors under l2 got 0.905. Earlier releases do the same.

**Cause.** The search finds the right codes, and misses are near ones, within 0.003 in score. A code is fine enough for the gaps among a record's first neighbours. The gaps at rank 100 are a tenth of those, and a weight multiplies the code's error but not the gaps.

**What was tried.** Every code got more bits, as a probe for such queries would give it. These are from 20,000 real texts and 200 typed notes, with every code scored.

| More bits a value | 50 hidden | 100 | 200 | 1,000 | Weight 10 | 20 | 100 | 1,000 |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 0.959 | 0.919 | 0.851 | 0.577 | 0.909 | 0.823 | 0.289 | 0.007 |
| 1 | 0.978 | 0.955 | 0.923 | 0.740 | 0.952 | 0.916 | 0.600 | 0.013 |
| 2 | 0.989 | 0.980 | 0.959 | 0.846 | 0.980 | 0.954 | 0.780 | 0.060 |
| 4 | 0.997 | 0.994 | 0.987 | 0.963 | 0.992 | 0.985 | 0.941 | 0.486 |
| 5 | 0.999 | 0.997 | 0.994 | 0.978 | 0.997 | 0.994 | 0.967 | 0.736 |

Each bit only doubles the depth or the weight that is safe, and a query may ask for any. It also adds 96 MB to a full tablet, whose index already fills its cap of 1 GB, and any region is open to the filter. So no width was kept. Only the originals would mend the kind, and a tablet has no room for them.
A larger `k` doesn't have the problem, since near misses then mostly trade places within the answer.

**Tests.** `a_filter_that_hides_the_best_hits_keeps_recall` and `a_query_that_weights_a_category_heavily_ranks_within_it` are expected to fail. The means of 5,000 have no test of their own.

**Since then,** what was expected to fail here has become [a bound on near-ties](../near-ties.md), which tests assert.
