# Recall is low among all but equal records in many regions

**Found by** a review of the fixes for [near-duplicates](near-duplicates-in-several-indexes.md).

**How it shows.** Each of a tablet's 16 regions has one variant of a thing, at a cosine of 0.999996 from the others. Recall is 0.77. Every hit is a variant of the right thing, and the worst is at most 0.0000007 behind the true tenth.

**Cause.** A region's encoder sees only its own records, among which the variant looks like any other. So it gets an ordinary code.

**What was tried.** As nothing in its region marks such a record, all records need the bits. These were measured on the test's data.

| Spare bits | 2, as now | 3 | 4 | 5 | 6, the widest code |
| --- | ---: | ---: | ---: | ---: | ---: |
| Recall | 0.772 | 0.843 | 0.911 | 0.953 | 0.974 |

Three more would add 144 bytes to each insert and 288 MB to a full tablet, and closer variants would still fail. The real fix is to encode with sight of the other regions.
A reassignment would then make tablets download finer codes for regions that they already hold. [The design note](../near-ties.md#near-duplicates-coding-with-sight-of-other-regions) has its other costs.

**Can float32 rank them at all?** Not by their cosines, at that distance. Both rows are against an exact search in double precision.

| A variant's distance from its thing | 0.002, as above | 0.003 | 0.005 | 0.01 |
| --- | ---: | ---: | ---: | ---: |
| Exact cosines in float32 | 0.938 | 0.973 | 0.987 | 0.996 |
| Codes | 0.772 | 0.813 | 0.858 | 0.918 |

NumPy's cosines got 0.934 to 0.946 in the first column, so those records count as ties. Squared differences in float32 do rank them all, but no score that a user sees could show it.
From 0.003 to about 0.02 float32 keeps the promise and the codes don't. That part stays open.

**Can merging the regions' hits mend it?** No. A tablet sees all 16 variants, so it could draw each decoded point towards their mean, as far as its code's error warrants. Commit eb2447f3 tries that on the test's data.
Its last row is told the true thing, the variants' true spread and the true size of each error, so no rule of merging should do noticeably better.

| A variant's distance from its thing | 0.003 | 0.005 | 0.01 | 0.02 |
| --- | ---: | ---: | ---: | ---: |
| As now | 0.813 | 0.858 | 0.918 | 0.953 |
| Less each code's true squared error, in place of the estimate | 0.818 | 0.858 | 0.923 | 0.953 |
| Drawn towards the mean of the variants | 0.818 | 0.863 | 0.920 | 0.953 |
| Drawn towards the true thing | 0.820 | 0.864 | 0.923 | 0.953 |

A code's error is 0.0024, and each region's is independent of the others'. So the other variants say nothing of its direction, which is what changes the ranks.

**Could another design do better?** Not one whose codes depend on their own region alone. There the variant is one more Gaussian record, and today's codes are within 0.3 bits of the rate-distortion bound, where about three
bits are lacking. One with sight of the other regions could, so this is a limit of cost and not of information.

**Tests.** `lone_duplicates_whose_cosines_float32_cannot_rank_are_ties` passes. `lone_duplicates_that_are_all_but_equal_in_many_regions_keep_recall`, now at 0.005, is expected to fail.
