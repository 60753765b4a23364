# Resends undid a snapshot's own writes

**Found by** an independent test of the fixes for [resends](../resends.md). Release 0.3.0 fails both cases too.

A snapshot serves before `restore --accept-loss`, and takes deletes or upserts. The resends then undid them, and a tablet that had applied a delete returned the record again.

## After a reboot, or on another machine

**Cause.** The store's time counts no outage across a reboot, so it goes on from the snapshot's, and lags by the snapshot's whole age. `first_slot_after` took a slot for the snapshot's own only if it was later than the lost store's last reply.

**Tried, and undone.** In commit 3e095d7a a starting node recorded each outage that its calendar showed and the store's time didn't count. If a tablet's last reply fell within one, the histories counted as parted there.
That passed this bug's script. But a true outage looks the same, so an ordinary reboot before the snapshot then lost a confirmed capture, even if the snapshot had never served. An independent test showed that on real nodes.

Two earlier forms failed too. Dating the outage from the clock's mark broke three tests, as slots may be younger than the mark. And keeping the outages in `unknown-time`, which a backup copies, put a backup's deletes over later captures.

**The witness is not enough,** as weighed on paper. A tablet keeps only its newest, which the snapshot lacks. That bounds the parting from above, and a snapshot's first writes mostly lie below the bound.

**Fix.** A slot is also the snapshot's own if its calendar's date is after every date that the lost history had shown the tablet, and before the restore.
A region keeps the latest date of its slots, and a reply names that if it is ahead of the node's calendar. Every slot that both histories have came before the reply that confirmed a lost write. So no calendar, however wrong, makes one of those pass for the snapshot's own.
A wrong calendar can only hide such a write, and the store's time then decides, as it did before.

Nodes of 0.4.0 don't keep or tell that date, and their checkpoints drop it. The rule was at first used there all the same, so a calendar that had dated a delete between the last reply and the restore lost a resent capture, which 0.4.0 kept.
Now each reply also names the store's time after which its date covers every slot, and a reply of 0.4.0 counts as covering none. The tablet keeps the highest, and the rule judges only later slots.
So a snapshot from before the nodes' upgrade is judged by the store's time alone, as in 0.4.0. The test is `tests/faults/upgrade/old_nodes_fast_dated_delete_loses_a_resent_capture.py`.

**Tests.** `tests/faults/office/resend_undoes_a_rebooted_snapshots_writes.py`. `true_outage_loses_a_resent_capture.py`, `outage_before_a_backup_undoes_a_resent_capture.py` and `fast_dated_delete_loses_a_resent_capture.py`, beside it, guard the other direction.

**Cost.** Two optional numbers in a region's state, a reply, a resend and the tablet's journal. Tablets of 0.4.0 keep the bug until they are upgraded.

## An unanswered add of an earlier open

**Cause.** [The fix for unanswered adds](unanswered-correction-undid-a-snapshots-delete.md) keeps in memory which of them were sent, and are older than the last reply. After a restart, such an add can't be told from one that followed the snapshot's delete, and must stay.

**Fix.** The journal keeps the time of the last reply across opens. Tablets of 0.4.0 keep the bug until they are upgraded.

**Test.** `a_correction_that_an_earlier_open_sent_with_no_reply_undoes_no_write_of_a_snapshot`.

**Cost.** One more optional field in the journal.
