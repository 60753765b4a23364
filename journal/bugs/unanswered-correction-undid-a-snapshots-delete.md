# An unanswered correction undid a snapshot's delete

**Found by** an independent test of [the fix for a second loss](second-loss-repeats-an-old-delete.md), which caused it. Release 0.3.0 fails too.

**How it showed.** A tablet corrected a capture. The cloud confirmed the delete and logged the add, whose reply was lost. A snapshot was put back and served, and the back office deleted or overwrote that id there. After `restore --accept-loss` the resent add undid that write.

**Cause.** Only a write up to the last confirmed one named the store's time, so the search for the add began at the restore and missed the snapshot's write. It used to find the repeat behind the resent delete, which is now left out.

**Fix.** A write also names that time if this open has sent it, and it was made before the lost history's last reply. It is then older than every write of the snapshot's that the time selects.
Counting repeats again would bring the second loss's bug back, and would delete a correction whose add was made after the snapshot's delete.

**Tests.** `a_correction_that_was_sent_with_no_reply_undoes_no_write_of_a_snapshot`, and `tests/faults/office/unanswered_correction_undoes_a_snapshots_delete.py`.

**Cost.** Such an add counts as sent though its request may not have arrived, as it does against a write after the restore. No format changes, so [a later open doesn't know of it](resends-undo-a-snapshots-writes.md).
