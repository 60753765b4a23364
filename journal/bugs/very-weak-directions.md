# Recall was low along directions that are fifty times weaker than the rest

**Found by** a review of the fixes of [near-ties](../near-ties.md).

**How it showed.** Queries that lie wholly in ten such directions, none of which is a dimension, get a recall of 0.87. The worst hit is 0.0001 behind the true tenth on average.

**Cause.** A code's error is the same in every direction, while the scores in these lie fifty times closer together.

**What was tried.** More bits mend it, as measured on the test's data.

| Spare bits | 2, as now | 3 | 4 | 5 |
| --- | ---: | ---: | ---: | ---: |
| Recall | 0.874 | 0.919 | 0.959 | 0.982 |

Two more for everyone would add 192 MB to a full tablet, and directions that are twice as weak again would fail as before. A group's covariance shows them only if it has more records than dimensions, which many cells don't.

**Fix.** The [trial](../codes.md#a-trial-in-a-regions-first-import) of a region's first import finds the 48 weakest directions of a sample by inverse iteration, and asks for mixtures of ten. It passes over those that are 256 times weaker than usual, as a text model's last normalization leaves some empty.

**Cost.** Such a region takes the bits in the table. Only MiniLM was tried of the real models, and it took a bit at most.

**Tests.** `directions_that_are_fifty_times_weaker_than_the_rest_keep_recall`, `empty_directions_are_not_weak_and_hide_no_weak_ones` and `a_region_takes_the_bits_that_hard_queries_need_once_it_has_doubled_and_no_sooner`.
