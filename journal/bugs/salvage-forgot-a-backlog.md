# A restore forgot a tablet's backlog

**How it showed.** An independent test of the core: a short sync uploaded a tablet's deletes ahead of its corrections. After the restore of a snapshot that had taken a write, the back office's deletes ended corrections that it had never seen.

**Cause.** Salvaged uploads didn't say which adds were awaited.

**Fix.** They say so, less those that the snapshot has.

**Test.** `a_delete_after_the_restore_ends_no_correction_that_the_lost_store_still_awaited`.

**Cost.** None.
