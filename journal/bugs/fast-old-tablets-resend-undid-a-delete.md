# An old tablet's fast calendar undid a delete after a lossy restore

**How it showed.** A tablet of 0.3.0 whose calendar is two hours fast sends a capture, and the store is lost. The back office deletes that id after `--accept-loss`, and the tablet is upgraded. Its resend brought the record back in silence.

**Cause.** That release logs its calendar's time, which is above the restore's floor. Such a write counted as [a resend](../resends.md) only if the folder had the time of the lost store's last reply, which that release doesn't keep.

**Fix.** A write that was confirmed before a restore, and that the store lacks, is a resend with or without that time.
That holds only for a restore which the folder hadn't heard of. An upgraded folder also notes the last one that it knew, and a write may have followed that.

**Test.** `tests/faults/upgrade/fast_old_tablets_resend_undoes_a_delete.py`.

**Cost.** One optional field in the journal. A tablet that is upgraded only as far as 0.4.0 keeps the bug.
