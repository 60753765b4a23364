# An update takes a confirmed rollback out of a sound backup

**Found by** an independent test of the fix for lost editions in backups. Release 0.3.0 refuses that update, and its backup stays right.

The loss of the rollback's own edition alone does it too, since the earlier fix for one edition.

**How it shows.** A region is rolled back, and the version that it went to expires. The store then loses the rollback's edition and the next. The nightly update exits 0, and deletes both from the backup. `verify` calls the backup sound. A restore has the record that the rollback removed, and lacks the one that it brought back.

**Cause.** The trial in `lost_tails.rs` only shows that the log can be published again, and publishing skips a rollback whose version is gone. So the update destroys the one object that mends [the open bug of lost rollbacks](open-bugs.md). It should keep a tail whose slots of the log include a rollback.

**Fix.** The update keeps such a tail, and is refused, as in 0.3.0. That holds even if the backup still has the rollback's target, since the store may not.

**Test.** `tests/faults/operations/update_drops_a_rollbacks_only_edition_from_the_backup.py`, which is run by hand, and `an_update_takes_no_rollbacks_edition_out_of_a_backup`.

**Cost.** After the loss of a rollback's edition, the operator must restore that backup, or keep it and begin a new one.
