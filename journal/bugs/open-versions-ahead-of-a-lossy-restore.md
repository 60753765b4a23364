# Open: a lossy restore can land below versions that were issued

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0. It had been seen once before.

**How it shows.** A restore with `--lost-store` follows another within a second, or follows one whose calendar was fast. The versions are then 70 minutes ahead of the calendar.
If `--accept-loss` goes back to an earlier backup in that time, tablets' syncs fail with "lost history". They keep what they have, and get no deletes. The message asks for another restore.

**Cause.** Salvage jumps 2²⁰ versions past the lost log, which is a second of the calendar. `jump_versions` adds 2³² wherever the versions are ahead of the calendar by any amount.
[The earlier fix](restore-lowered-versions.md) removed that margin only where the calendar is ahead.

**What was weighed.** Nothing was built. A restore that has read the lost store knows its versions, and needs no such margin.

**Test,** expected to fail: `tests/faults/operations/quick_restores_leave_versions_that_a_lossy_one_misses.py`.
