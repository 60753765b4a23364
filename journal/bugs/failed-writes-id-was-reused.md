# A failed write's id went to the next write

**Found by** tracing the simulator's seed 6019674.

**How it showed.** A folder was backed up while an add waited for an `fsync`, which then failed. The next add was uploaded, and the backup was put back. The app repeated the failed add, and the call returned. The tablet found the capture and had nothing pending, but the cloud never got it.
A failed delete in a backup likewise hid a record that the cloud kept.

**Cause.** The next write took the failed one's number in the same stream, and so its write id. The backup's survey took that write's confirmation for its own. Cutting a failed call off in the folder was thought to be enough, but no folder can reach its copies.

**Fix.** A failed save ends its stream, for adds and for deletes. The numbers in the folder are used again as before. Skipping numbers would do for deletes, but would leave gaps in a stream, of which the cloud keeps only so many.

**Tests.** `a_failed_delete_in_a_backup_does_not_pass_for_the_next_delete`, `the_add_after_a_failed_one_begins_a_new_stream` and `tests/faults/tablet/failed_add_in_a_backup_is_never_sent.py`.
The simulator checks at each open and each write that no write id names two writes. It reads the folder's table, since the second of the two is never sent.

**Cost.** One more stream to ask about for each failure that a saved write follows. A backup that an earlier release made may still have such a write.
