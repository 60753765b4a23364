# A faint category lost recall under a heavy weight

**Found by** a review of the fixes of [near-ties](../near-ties.md).

**How it showed.** A query that gave a weight of 100 to a category got a recall under 0.95, if the category was only a tenth of a record's length.

**Cause.** The weight multiplies a code's error in that dimension. The encoder removed the error only from dimensions that stand out in the vector itself.

**Fix.** It also finds the dimensions in which a third of a sample of the group have one value, to within their codes' error. A code keeps its values in those, if it has at most four that aren't zero.
The sample includes settled codes, so records that trickle in gain too. Recall is now 0.99.

**Test.** `a_heavily_weighted_category_that_is_faint_in_the_records_keeps_recall`, under each metric, in one import and five at a time.

**Cost.** No bytes, and nothing for a search. The encoder rotates and sorts 36 vectors for each group. Records that have their codes keep them.
