# Resends undo the writes of a rebooted snapshot from before the nodes' upgrade

**How it shows.** A snapshot that nodes of 0.4.0 wrote is put back after a reboot, and serves before `restore --accept-loss`. The back office deletes an id there, and a tablet's resend brings it back.

**Cause.** The store's time lags by the snapshot's age, so only [the dates of slots](resends-undo-a-snapshots-writes.md) show that the delete came after the lost store's last reply. Nodes of 0.4.0 told the tablet no such date.

**What was tried.** Going by the reply's calendar alone lost a resent capture, if a fast calendar had dated a delete that both histories have. `tests/faults/upgrade/old_nodes_fast_dated_delete_loses_a_resent_capture.py` holds that.

**Whether the information is gone.** With a wrong calendar allowed, the tablet's last reply can't tell the two histories apart. A slot that this release wrote on the snapshot could, if slots said which release wrote them, and they don't.
Restoring a snapshot before any node serves it avoids the bug, and it ends with the last snapshot from before the upgrade.

**Why it is not refused.** Only the tablet's resend shows that its last reply came from 0.4.0, and that arrives after the restore. To refuse the resend would lose its captures.
To refuse the restore would leave the cloud closed with no other way to open it, as the lost store is gone. Nor can the restore tell which of the snapshot's writes to report, for the same reason that the resend can't.

**Test,** expected to fail: `tests/faults/upgrade/old_nodes_rebooted_snapshot_is_undone_by_resends.py`.
