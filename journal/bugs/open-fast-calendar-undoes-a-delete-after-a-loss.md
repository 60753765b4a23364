# Open: a fast calendar's capture can still undo a delete after a lossy restore

**How it shows.** A tablet whose calendar is two hours fast sends a capture, and the store is lost. The back office deletes that id after `--accept-loss`, and the resend brings the record back in silence.
This had been seen once. Twelve variations were played on release 0.4.0, and three did it, for two causes. A calendar that jumps within an open, or a folder that had synced before, did no harm.

One cause, a tablet that ran 0.3.0, [is fixed](fast-old-tablets-resend-undid-a-delete.md).

## A folder from before its first sync is put back, and its calendar is set right across a reboot

**Cause.** The open's date went with the store, and its calendar's reading is impossible. Such an open gets the earliest date only if its folder has heard of an earlier history: see `may_have_lost_dates` in `crates/device/src/table/dating.rs`. This one has heard of none, and gets the latest.

**Why no rule is exact.** Take a folder that has never synced, and has a capture stamped in the future, on a boot that has ended.

1. It was made before the delete, and a later copy of the folder sent it. The delete must win.
2. It was made after the delete, and never sent. The capture must win.

The restored store is the same in both. The folders differ only in their stamps, and a calendar that is fast by another amount makes those equal. The open's date was in the lost store and in the overwritten copy, and both are gone.
The rule gets the second right, which needs no folder to be put back. `tests/faults/tablet/new_fast_folders_capture_beats_a_delete_after_a_lossy_restore.py` holds that. So this is one of the [calendars that leave no trace](calendars-that-leave-no-trace.md).
It is not listed as a conflict, though both writes are in the log, as it looks like any offline write that beats the back office's.

**Why it is not refused or listed.** A refusal would strand the capture in the second case, which is the common one. A list could name both cases, but the tablet would have to tell the cloud which writes it had dated by guess, and the cloud would need a second rule for conflicts.
Restores are frozen, and the delete would be undone all the same.

**Test,** expected to fail: `tests/faults/tablet/restored_fast_folders_capture_undoes_a_delete_after_a_lossy_restore.py`.
