# Resends undid a snapshot's own writes

**Found by** an independent test of the fixes for [resends](../resends.md). Release 0.3.0 fails both cases too.

A snapshot serves before `restore --accept-loss`, and takes deletes or upserts. The resends then undo them, and a tablet that had applied a delete returns the record again.

## After a reboot, or on another machine

**Cause.** The store's time counts no outage across a reboot, so it goes on from the snapshot's, and lags by the snapshot's whole age. `first_slot_after` took a slot for the snapshot's own only if it was later than the lost store's last reply.

**Fix.** A starting node records each outage that its calendar shows and the store's time didn't count. If a tablet's last reply falls within one, the histories parted there.

**What failed.** Dating the outage from the clock's mark broke three tests, as slots may be younger than the mark. It is dated from the newest slot.
The outages were first kept in `unknown-time`, which a backup copies. A true outage shortly before an ordinary backup then put the backup's deletes over later captures.
Comparing a slot's calendar with the reply would do the same in any store whose time lags.

**Tests.** `tests/faults/office/resend_undoes_a_rebooted_snapshots_writes.py` and `tests/faults/office/outage_before_a_backup_undoes_a_resent_capture.py`.

**Cost.** Such a start reads each log's last slot, and each resend reads one more object. A snapshot [can still take a true outage for the parting](../resends.md#what-is-left).

## An unanswered add of an earlier open

**Cause.** [The fix for unanswered adds](unanswered-correction-undid-a-snapshots-delete.md) keeps in memory which of them were sent, and are older than the last reply. After a restart, such an add can't be told from one that followed the snapshot's delete, and must stay.

**Fix.** The journal keeps the time of the last reply across opens. Tablets of 0.4.0 keep the bug until they are upgraded.

**Test.** `a_correction_that_an_earlier_open_sent_with_no_reply_undoes_no_write_of_a_snapshot`.

**Cost.** One more optional field in the journal.
