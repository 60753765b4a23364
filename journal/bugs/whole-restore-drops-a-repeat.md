# A whole restore undid a patch that both stores had

**How it showed.** An independent test of the operator's tools took a backup between a patch and the resend that it was repeated behind. A restore with the lost store kept the resend, and dropped the repeat.
A snapshot's upsert that was repeated behind a resent delete went the same way, and its record was then gone though both stores had it.

**Cause.** A repeat is an ordinary change, and a restore drops the lost store's upserts and patches.

**Fix.** A repeat counts as part of its resend. It is known by its place behind an upload, and by its author. A graft keeps it, and a salvage logs it again under its origin.
The restore's `Rewind` says that repeats count, so the slots of an earlier restore replay as they were published.

**What failed.** The first attempt, c53fb5e9, gave a salvaged repeat no origin, so [a deleted record came back](salvaged-repeat-was-logged-again.md). It also [read each lost slot again](restore-read-lost-slots-one-by-one.md). It was undone whole, though it lacked little.

A second attempt left replay and salvage alone. After a graft, the restore logged each repeat anew as an ordinary change, unless the lost store had written its id again. That mended the script.
But the new change counts as the restored store's own write, which follows all that is lost. A backup was restored with an early copy of the lost store, and then with the whole one. The old patch then lay over the tablet's later correction.

**Tests.** `a_whole_restore_carries_a_resend_over_with_the_backups_patch_that_followed_it`, `tests/faults/office/whole_restore_drops_a_patch_that_the_backup_has.py` and `tests/faults/office/whole_restore_drops_a_snapshots_upsert.py`.
The two scripts `salvaged_repeat_*.py` beside them guard against the first attempt.

**Cost.** There is one more optional field in a `Rewind` and in a checkpoint. A node of 0.4.0 skips it, and drops it from its checkpoints.
The restore itself publishes those slots, so that matters only where they are read again, as for a lost edition. The repeat is then left out, as in 0.4.0.
