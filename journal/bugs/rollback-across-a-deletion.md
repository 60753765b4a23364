# A rollback that waited brought a deleted region back

**How it showed.** A node was paused between checking a rollback and logging it. Meanwhile the region was deleted and its name used again. The rollback then returned the old records.

**Cause.** The commit checked only that the region was not deleted just then.

**Fix.** It refuses with 410 if the region has been deleted since the request arrived.

**Test.** `a_rollback_that_waits_while_its_region_is_deleted_and_made_again_revives_nothing`.

**Cost.** None.
