# Open: two more ways in which resends undo a snapshot's own writes

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

A [resend](../resends.md) names the time of the lost store's last reply, and yields to the snapshot's writes from after that. In both cases it names the wrong time or none, with no reboot and no wrong calendar.
A deleted record then returns, also on a tablet that had applied the delete. Upserts and patches are undone likewise.

## The snapshot answers an upload

**Cause.** Only surveys, polls and downloads carry witnesses. An open app that has writes to send uploads beside its poll, and if the upload comes first, the snapshot confirms it before it closes.
`note_contact` in `crates/device/src/table/resends.rs` takes that reply for the lost store's last. Tablets with unsent writes are the usual way for a snapshot to be noticed, so this needs no second fault.

The tablet may also learn from that reply that its confirmed deletes are missing. The model's snapshots then lost upserts to those deletes, even across a restore with `--lost-store`. That variant was not traced further.

**What was weighed.** Nothing was built. An upload's head has a field for witnesses, which the cloud checks before it logs anything. `crates/sync/src/batch.rs` leaves it empty.

**Test,** expected to fail: `tests/faults/office/upload_to_a_snapshot_lets_resends_undo_its_delete.py`.

## An earlier lossy restore lost nothing of the tablet's

**Cause.** `loss_of` gives a write to the first restore that may have lost it. If that one lost no confirmed write, the resend names no time, whatever a later restore has lost. It takes a snapshot from before the first restore.

**Test,** expected to fail: `tests/faults/office/harmless_lossy_restore_lets_later_resends_undo_a_snapshots_delete.py`.
