# Resends named the wrong last reply, and undid a snapshot's own writes

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

A [resend](../resends.md) names the time of the lost store's last reply, and yields to the snapshot's writes from after that. In two cases it named the wrong time or none, with no reboot and no wrong calendar.
A deleted record then returned, also on a tablet that had applied the delete. Upserts and patches were undone likewise. Tablets of 0.4.0 keep both bugs until they are upgraded.

## The snapshot answered an upload

**Cause.** Only surveys, polls and downloads carried witnesses. An open app uploads beside its poll, and if the upload came first, the snapshot confirmed it before it closed. The tablet took that reply for the lost store's last.

**Fix.** An upload, and a question about one, carries the witnesses of the tablet's first region and of those that have its adds. Nodes of 0.4.0 check them already.

**What failed.** With witnesses in every upload of a stream, a backlog's captures had 95.9% of a slow link, where a test asks for 96%. Only a stream's first upload has them now, as its refusal ends the stream.

**Test.** `tests/faults/office/upload_to_a_snapshot_lets_resends_undo_its_delete.py`.

**Cost.** One witness in most requests that upload, which is about a tenth of one capture.

## An earlier lossy restore had lost nothing of the tablet's

**Cause.** `loss_of` gives a write to the first restore that may have lost it. If that one had lost no confirmed write, the resend named no time, whatever a later restore had lost. It takes a snapshot from before the first restore.

**Fix.** A store that lacks a write from before an earlier restore's last reply had parted by that reply too, and the tablet notes so for each such restore.
Giving the write to the later restore instead would overlook what a sibling of the first history wrote between the two last replies.

**Test.** `tests/faults/office/harmless_lossy_restore_lets_later_resends_undo_a_snapshots_delete.py`.

**Cost.** A write that was unanswered at the first restore, and that the second loses, yields to an admin write from after the first one's last reply. Its writer can't have known of that write.
