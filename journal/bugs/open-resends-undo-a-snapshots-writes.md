# Open: resends can still undo a snapshot's own writes

**Found by** an independent test of the fixes for [resends](../resends.md). Release 0.3.0 fails both cases too.

A snapshot serves before `restore --accept-loss`, and takes deletes or upserts. The resends then undo them, and a tablet that had applied a delete returns the record again.
The operator avoids both cases by repeating those writes after the restore, or by restoring a snapshot before it serves.

## After a reboot, or on another machine

**Cause.** The store's time counts no outage across a reboot, so it goes on from the snapshot's, and lags by the snapshot's whole age. `first_slot_after` takes a slot for the snapshot's own only if it is later than the lost store's last reply.
From reading, a bucket would lag likewise if putting its objects back gives them new dates. That was not tried.

**What was weighed.** Nothing was built. Comparing the slot's calendar with that reply would, in any store whose time lags, put a delete from before the parting over a later correction. The tablet would have to keep the node's calendar too, and trust it.

**Test,** expected to fail: `tests/faults/office/resend_undoes_a_rebooted_snapshots_writes.py`.

## An unanswered add of an earlier open

**Cause.** [The fix for unanswered adds](unanswered-correction-undid-a-snapshots-delete.md) keeps in memory which of them were sent, and are older than the last reply. After a restart, such an add can't be told from one that followed the snapshot's delete, and must stay.

**What was weighed.** The journal could keep both facts, which changes the device's format. That was not built.

**Test,** expected to fail: `a_correction_that_an_earlier_open_sent_with_no_reply_undoes_no_write_of_a_snapshot`.
