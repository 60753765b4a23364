# A repair took a control slot of another history

**Found by** an independent test of [the repair](../repair-from-a-backup.md).

**How it showed.** A store lost one control slot, and was repaired from a backup from before its last restore. The chain was then broken, the right backup mended nothing, and no node started.

**Cause.** The check of the backup's history reads the control log, so it was skipped just when a control slot was to be copied.

**Fix.** A damaged control log is first read with the backup's objects standing in for the lost and damaged ones. Unless that gives a sound log with the backup's last restore, the repair is refused before it writes anything.

**Test.** `tests/faults/operations/repair_from_another_history_ruins_the_control_log.py`.

**Cost.** One backup must mend all of the control log's slots at once.
