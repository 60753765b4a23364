# A whole restore undid a patch that both stores had

**How it showed.** An independent test of the operator's tools took a backup between a patch and the resend that it was repeated behind. A restore with the lost store kept the resend, and dropped the repeat.

**Cause.** A repeat is an ordinary change, and a restore drops the lost store's upserts and patches.

**Fix.** A repeat counts as part of its resend, in a graft and in a salvage.

**Tests.** `a_whole_restore_carries_a_resend_over_with_the_backups_patch_that_followed_it`, and `tests/faults/office/whole_restore_drops_a_patch_that_the_backup_has.py`.

**Cost.** The repeat also comes along if its original came after the backup. A node of 0.3.0 that publishes those slots again drops it.
