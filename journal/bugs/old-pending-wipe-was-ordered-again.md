# A restore orders a closed cloud's wipe again

**Found by** an independent test of operations. Release 0.3.0 gets this right.

**How it shows.** A backup is made while [a closed cloud's wipe waits beside the log](closed-cloud-forked-its-logs.md). The cloud is restored, a replacement takes the name, and a second restore merges the control log.
A third restore, of that backup, then revokes and erases the replacement.

**Cause.** `log_pending_revocations` looks for the wipe's verdict in the control log, and a merge keeps the wipe but not its slot. So the note passes for one that is yet to be logged, and applies to whoever has the name.

**Fix.** A merge now logs the verdict of each revocation that it takes over, in a slot with no edits. So the note is known to have been logged.
The note's tokens alone can't decide that, as a wipe in a closed cloud must also reach those that the lost slots have issued.

**Tests.** `a_backups_pending_wipe_spares_the_replacement_after_the_control_log_was_merged`, and `tests/faults/operations/old_pending_wipe_erases_the_replacement.py`.

**Cost.** One slot of the control log for each merged revocation. A merge by release 0.3.0 carries no verdicts.
