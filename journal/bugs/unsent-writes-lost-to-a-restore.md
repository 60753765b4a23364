# A lossy restore made unsent and converted writes lose

**How it showed.** Independent tests of restores and of upgrades ran `restore --accept-loss`. An offline correction then lost to the back office's review of the old capture. A correction that 0.2.0 had made lost to its own original when it was sent again.

**Cause.** The back office's writes take the time of the restore, whether or not any history had the tablet's. And a converted write has only its number as its time, where the cloud had stamped its original.

**Fix.** Writes that were never sent are [lifted over the floor](../dating-opens.md#after-a-restore-that-loses-writes) once the back office has used it. A lost converted write is put just above the device's highest time, under the floor and under its key's later writes.

**Tests.** `unsent_corrections_and_deletes_beat_the_back_offices_writes_after_a_lossy_restore`, `a_converted_write_that_a_restore_has_lost_passes_its_original_but_not_the_floor`, and the scripts `office/lossy_restore_makes_unsent_writes_lose.py` and `upgrade/converted_correction_loses_to_its_original.py` in `tests/faults`.

**Cost.** None. But only the present open's writes are lifted, so [an earlier open's still lose](dates-that-reversed-writes.md).
