# A repeated delete ended a later capture, and nothing said so

**Found by** two independent tests of the operator's tools.

**How it showed.** The office deleted a capture, and its tablet captured the key anew. After a restore without the old store, the operator repeated the delete. That beat the confirmed retake when it was sent again, and no conflict was listed.

**Cause.** The office's writes after such a restore are made to beat all that it has lost. That is right for a delete which came after the capture, and wrong for one which came before.

**Why the capture can't simply be kept.** Let the office also have deleted the retake, while the tablet was offline, and let the operator repeat only that last delete. The store, the tablet and the repeat are then the same, and the delete must win.
Keeping deletes for after the tablets' syncs wouldn't help a tablet that comes later.

An independent reader refuted that. The manual has every write repeated in order, and then the two histories differ. A repeat could also name its old version, and lose to captures that were made in sight of it. So this stays a known issue.

**Fix.** Such an add is a [clash](../clashing-adds.md) with the upsert or delete that has beaten it. So the log itself lists it, whatever the tablet's release, and `lookup --writes` has its content. The manual's step says to upsert it.

**What is left.** The operator has to act. A capture that loses to a repeated import, or to a repeated deletion of its region, is not listed.

**Tests.** `a_confirmed_capture_that_loses_to_a_repeated_delete_after_a_lossy_restore_is_listed`, and the two scripts `repeated_delete_after_a_lossy_restore_*.py`.

**Cost.** A capture from after the backup that was rightly deleted is listed too, unless the log still has all its slots and shows that the id had no other. Deleting it once more settles that.
