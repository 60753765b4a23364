# `verify` and a whole restore passed over the list of conflicts

**Found by** an independent test of [that list](../listing-conflicts.md).

**How it showed.** `restore --lost-store` carried two writes over without their conflict. And one flipped bit gave a region's list 500, while `verify` said `sound` and a repair took nothing.

**Cause.** Only backups and collection knew of `conflicts/`.

**Fix.** `verify` reads each, so a repair replaces a damaged one. A restore copies those that the backup lacks. One whose write was salvaged is filed under the restored log's last slot, so that it lasts as long as that write. One that can't be read is reported.

**Tests.** `tests/faults/restore/whole_restore_forgets_conflicts.py` and `tests/faults/operations/damaged_conflict_passes_verify.py`.

**Cost.** One more listing for each region. Nothing refers to a conflict's object, so its loss goes unnoticed.
