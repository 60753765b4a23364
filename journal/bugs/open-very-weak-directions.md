# Recall is low along directions that are fifty times weaker than the rest

**Found by** a review of the fixes of [near-ties](../near-ties.md).

**How it shows.** Queries that lie wholly in ten such directions, none of which is a dimension, get a recall of 0.87. The worst hit is 0.0001 behind the true tenth on average.

**Cause.** A code's error is the same in every direction, while the scores in these lie fifty times closer together.

**What was tried.** More bits mend it, as measured on the test's data.

| Spare bits | 2, as now | 3 | 4 | 5 |
| --- | ---: | ---: | ---: | ---: |
| Recall | 0.874 | 0.919 | 0.959 | 0.982 |

Two more for everyone would add 96 bytes to each insert and 192 MB to a full tablet, and directions that are twice as weak again would fail as before. So the bits must go only to regions that need them. Neither way to find those was built.

- A group's covariance shows them only if it has more records than dimensions, which many cells don't.
- A probe in the region's recall check would see them. But it must not fire for the all but empty directions that a text model's last normalization leaves, nor for a region that tablets already hold, since they would download it again.
  The lead is to use it only in a region's first import, and to try it on several real models first.

**Test.** `directions_that_are_fifty_times_weaker_than_the_rest_keep_recall` is expected to fail.
