# An update refused a store with a newly harmed edition or epoch

**How it showed.** A developer's test of [damage that nodes pass over](backups-of-a-store-that-serves-past-damage.md) left this open. The nightly backup failed until the slot had expired, which for an epoch takes eight retrains.
An independent test of operations also saw a store that had lost its newest edition refused as "another store".

**Cause.** An update held these two logs to the rules of those that hold writes: every new slot had to be sound, and the store had to have the backup's last one.

**Fix.** It takes such a slot along, or does without it, with a warning. It still reads back every sound edition and its blobs, and checks that each region can be published.
If the store has lost the backup's newest edition, it gives that number to another. The backup then drops its own, but only if the store has all of its control log and of that region's log, and the region proves sound without the edition.

**What stays.** A newly damaged slot of any other log holds confirmed writes. The update still refuses that, and names the ways on, since it would trade a backup that restores for one that doesn't.
[A later fix](update-refused-lost-epochs-and-editions.md) covers the loss of the newest epoch, and of several editions.

**Tests.** `a_backup_is_updated_past_an_edition_or_an_epoch_that_is_newly_harmed`, `a_backup_is_updated_from_a_store_that_has_lost_the_backups_newest_edition`, and for the other side `a_store_that_has_gone_back_by_one_version_takes_no_edition_from_a_backup`.

**Cost.** `verify` names such a slot in the backup as in the store. The update after a lost edition runs twice, and verifies that region.
