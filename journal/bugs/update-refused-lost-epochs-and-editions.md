# An update refused a store that had lost its newest epoch, or two editions

**Found by** a developer's reading of [the fix for one lost edition](update-refused-a-harmed-edition.md), and confirmed by tests.

**How it showed.** The nightly backup failed as "a backup of another store", though the store had lost no write.

**Cause.** That fix let a backup drop exactly one edition.

**Fix.** It drops whatever it has of a region's editions, or of the epochs, after the last slot that the store continues. The conditions stay: the store has all of its control log and of the regions' logs
that are concerned, and a trial shows the backup to be sound without those slots. They go newest first, so an interruption leaves no gap.

**Tests.** `a_backup_is_updated_from_a_store_that_has_lost_several_of_its_newest_editions`, `a_backup_is_updated_from_a_store_that_has_lost_its_newest_epoch`, and for the other side `a_store_that_has_gone_back_by_one_retrain_takes_no_epoch_from_a_backup`.

**Cost.** The update after a lost epoch verifies the whole backup. Afterwards the backup no longer has that epoch to put back.
