# Open: a fast calendar's capture can still undo a delete after a lossy restore

**How it shows.** A tablet whose calendar is two hours fast sends a capture, and the store is lost. The back office deletes that id after `--accept-loss`, and the resend brings the record back in silence.
This had been seen once. Twelve variations were played on release 0.4.0, and three did it, for two causes. A calendar that jumps within an open, or a folder that had synced before, did no harm.

## The tablet ran 0.3.0 when the store was lost

**Cause.** That release logs its calendar's time, which is above the restore's floor. Its folder has no last reply either, by which 0.4.0 [knows such a write for a resend](../resends.md). So it happens whether or not the tablet is upgraded afterwards.
One sync on 0.4.0 before the loss prevents it.

**Test,** expected to fail: `tests/faults/upgrade/fast_old_tablets_resend_undoes_a_delete.py`.

## A folder from before its first sync is put back, and its calendar is set right across a reboot

**Cause.** The open's date went with the store, and its calendar's reading is impossible. Such an open gets the earliest date only if its folder has heard of an earlier history: see `may_have_lost_dates` in `crates/device/src/table/dating.rs`. This one has heard of none, and gets the latest.

A new folder that captured the key after the delete, under the same calendar, seems to leave the same bytes, and its capture must win. So this may be one of the [calendars that leave no trace](open-calendars-that-leave-no-trace.md). Nobody has tried to refute that.

**Test,** expected to fail: `tests/faults/tablet/restored_fast_folders_capture_undoes_a_delete_after_a_lossy_restore.py`.
