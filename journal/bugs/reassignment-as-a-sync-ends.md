# A sync could succeed without its new region

**How it showed.** If the background loop heard of a reassignment just as a sync ended, the sync returned a status with the new region, no version of it, and `complete: false`.

**Cause.** The status was taken after the last poll and the saving of the ledgers.

**Fix.** Such a sync goes on, with what is left of its time and bytes. A new region shows in searches a little before it is listed, so a sync that ends incomplete first waits for any reassignment under way.

**Test.** `a_sync_that_meets_a_reassignment_at_any_moment_ends_complete`, and on real threads `a_sync_that_ends_in_the_middle_of_a_reassignment_goes_on_to_the_new_regions`.

**Cost.** None.
