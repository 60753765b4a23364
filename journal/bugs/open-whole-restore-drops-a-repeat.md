# Open: a whole restore undoes a patch that both stores have

**How it shows.** An independent test of the operator's tools took a backup between a patch and the resend that it was repeated behind. A restore with the lost store keeps the resend, and drops the repeat.

**Cause.** A repeat is an ordinary change, and a restore drops the lost store's upserts and patches.

**What was tried.** In c53fb5e9 a repeat counted as part of its resend, in a graft and in a salvage. That mended this, but another independent test found that a deleted record came back, and that restores took twice as long. It was undone.

**Tests.** `a_whole_restore_carries_a_resend_over_with_the_backups_patch_that_followed_it` and `tests/faults/office/whole_restore_drops_a_patch_that_the_backup_has.py` are expected to fail.
The two scripts `salvaged_repeat_*.py` beside it guard against that attempt.
