# A failed update erased a backup's regions

**Found by** an independent test of restores.

**How it showed.** A damaged control slot was removed from a backup, as the manual says. The next update failed, and deleted three of the backup's four regions.

**Cause.** The update took the last backup's regions from its control log, which ended at the gap. Everything else counted as the update's own, to be discarded.

**Fix.** The logs' ends come from listings alone. A backup reads past damage in a control log, so it can also copy such a backup for a restore to mend.

**Tests.** `a_failed_update_removes_nothing_from_a_backup_that_lacks_a_control_slot`.

**Cost.** Two more listings.
