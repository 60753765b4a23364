# A restore orders a closed cloud's wipe again

**Found by** an independent test of operations. Release 0.3.0 gets this right.

**How it shows.** A backup is made while [a closed cloud's wipe waits beside the log](closed-cloud-forked-its-logs.md). The cloud is restored, a replacement takes the name, and a second restore merges the control log.
A third restore, of that backup, then revokes and erases the replacement.

**Cause.** `log_pending_revocations` looks for the wipe's verdict in the control log, and a merge keeps the wipe but not its slot. So the note passes for one that is yet to be logged, and applies to whoever has the name.

**What was considered.** Dropping a note that the lost store no longer has would lose the revocation if that store never had it. A merge would have to carry such verdicts along. No fix has been tried.

**Test.** `tests/faults/operations/old_pending_wipe_erases_the_replacement.py` is expected to fail.
