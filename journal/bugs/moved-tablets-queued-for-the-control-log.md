# Moved tablets queued for the control log, and got no deletes meanwhile

**How it showed.** An independent test of the cloud at its limits found it in 0.5.0. After 400 tablets were reassigned, a delete took 50 s to reach the last.

**Cause.** A poll waited until its tablet's arrival had a slot of its own in the control log. Revocations stood in that line too, and behind the office's reassignments.

**Fix.** A node logs all the notes of moves that have gathered in one slot, and a poll waits for that for a second at most. A note is dropped if its tablet has been reassigned or revoked since.
Each action has [its own line](../shared-queues.md) for the log.

**Test.** `queues` in `cellsync-field`, for arrivals, reassignments and a throttled control log, and `tests/faults/cloud/moved_tablets_queue_for_the_control_log.py`.

**Cost.** A note waits up to 0.2 s after another's slot.
