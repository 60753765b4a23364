# A lossy restore could land below versions that were issued

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0. It had been seen once before.

**How it shows.** A restore with `--lost-store` follows another within a second, or follows one whose calendar was fast. The versions are then 70 minutes ahead of the calendar.
If `--accept-loss` goes back to an earlier backup in that time, tablets' syncs fail with "lost history". They keep what they have, and get no deletes. The message asks for another restore.

**Cause.** Salvage jumps 2²⁰ versions past the lost log, which is a second of the calendar. `jump_versions` added 2³² wherever the versions were ahead of the calendar by any amount.
[The earlier fix](restore-lowered-versions.md) removed that margin only where the calendar is ahead.

**Fix.** A restore waits for a calendar that is up to a minute behind the versions. Dropping the margin alone would have left them ahead, only by less.

**Test.** `tests/faults/operations/quick_restores_leave_versions_that_a_lossy_one_misses.py` failed before. The model no longer pauses between restores.

**Cost.** That wait, and a second more. After a calendar that was fast by longer, a lossy restore of an earlier backup has no trace of those versions, and needs `--above`.
