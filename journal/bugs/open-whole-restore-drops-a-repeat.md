# Open: a whole restore undoes a patch that both stores have

**How it shows.** An independent test of the operator's tools took a backup between a patch and the resend that it was repeated behind. A restore with the lost store keeps the resend, and drops the repeat.
A snapshot's upsert that was repeated behind a resent delete goes the same way, and its record is then gone though both stores have it.

**Cause.** A repeat is an ordinary change, and a restore drops the lost store's upserts and patches.

**What was tried.** In c53fb5e9 a repeat counted as part of its resend, in a graft and in a salvage. That mended this, but another independent test found that a deleted record came back, and that restores took twice as long. It was undone.

A second attempt left replay and salvage alone. After a graft, the restore logged each repeat anew as an ordinary change, unless the lost store had written its id again. That mended the script.
But the new change counts as the restored store's own write, which follows all that is lost. A backup was restored with an early copy of the lost store, and then with the whole one. The old patch then lay over the tablet's later correction, which is right today. That was undone too.
A fix needs a repeat that stays known as one across restores, and that a node of 0.3.0 replays alike.

**Tests.** `a_whole_restore_carries_a_resend_over_with_the_backups_patch_that_followed_it`, `tests/faults/office/whole_restore_drops_a_patch_that_the_backup_has.py` and `tests/faults/office/whole_restore_drops_a_snapshots_upsert.py` are expected to fail.
The two scripts `salvaged_repeat_*.py` beside it guard against that attempt.
