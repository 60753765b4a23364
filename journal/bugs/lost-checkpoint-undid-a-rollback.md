# A lost edition and its checkpoint silently undo a confirmed rollback

**Found by** an independent test of the fix for lost editions. Release 0.3.0 refuses to answer, and its `verify` fails. The build before the fix is wrong too.

**How it showed.** A rollback's target expires while its edition is the newest. The store loses that edition and its checkpoint, as when it loses the newest objects under that prefix. The region then serves the record that the rollback had removed, and lacks the one that it had brought back. `verify` says sound, a new backup and a restore exit 0.

**Cause.** `check_may_skip` sees no stand-in and no checkpoint, and excuses a target below the floor. Yet there is a sign: a collection saves a checkpoint before it raises the floor, and the node logs "no usable checkpoint".

**Fix.** No rollback is skipped if the floor is above 1 and the newest checkpoint is missing or damaged. An older checkpoint that is left still hides the loss of both.

**Test.** `tests/faults/operations/lost_edition_and_checkpoint_undo_a_rollback.py`, which is run by hand, and `no_rollback_is_skipped_whose_edition_and_checkpoint_are_lost`.
