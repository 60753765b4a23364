# After a restore and a wipe, a lone tablet's correction is listed

**Found by** the plays in `tests/faultcheck/reviews`, with seed 75003 and `STORE=own`.

**How it shows.** A tablet corrects a held capture after a restore, and is wiped before its next sync. The id is listed as a conflict. No write is harmed.

**Cause.** The wipe forgets the first capture, and the restore the accounted slot. [The folder's last version](lone-tablet-had-conflicts.md) stands in for that slot, but a held add makes no version, so it may have come later.
The same follows for a forgotten write that the restore has carried over under a new version.

**Lead.** A place in the feed outlasts most restores, and counts held adds too. That is untried.

**Test,** expected to fail: `tests/faults/writes/wiped_tablets_correction_is_listed_after_a_restore.py`.
