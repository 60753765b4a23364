# A retried add was doubled, or not searched, across a reassignment

**How it showed.** An add timed out on a slow disk, the tablet was moved during its `fsync`, and the retry reached the new region's feed too. A retry of a large add returned
while searches lacked it. An independent tester of the core found both, and suspected the same of an add whose `fsync` had failed.

**Cause.** A retry looked in the old region only for writes that were synced already, and made only the new region's adds searchable.

**Fix.** A reassignment waits for the adds under way. A retry makes each region that has its captures searchable. The first add after a move cuts off a failed one in the old region.

**Test.** `a_large_add_that_is_retried_across_a_move_is_searched_and_arrives_once` and `an_add_that_failed_before_a_move_and_is_retried_after_it_arrives_once`.

**Cost.** Adds wait while a reassignment waits for an earlier one's `fsync`.
