# A download kept dropped outlines, and the tablet was killed

**How it showed.** A capped tablet with outlines was fetching a small pack over a slow link, while the app's heap grew. The kernel killed the process. With no download it lived.

**Cause.** Upkeep dropped the outlines, but the download's base snapshot held them, and any replaced planes, until its last byte came.

**Fix.** A download now keeps a `LeanSnapshot`, which has neither. Its fields have that type, so they can't be given a whole one. Exports, rebuilds and calibration keep no snapshot between their steps.

Reading the code showed three more ways for a drop to come late:

- The commit that notes a long step may drop the outlines itself. Upkeep then had nothing to show, so the searches' view kept them until the first part was installed. The device now shows the replica whenever it begins a step on the disk.
- A drop waited behind repairs and planes, and for ever behind a repair that kept failing. It now comes first.
- A replica that had given up its version got no upkeep until its download ended. It now gets this one step.

**Tests.** `a_lean_snapshot_keeps_neither_outlines_nor_planes_and_finds_the_same_record`, `upkeep_drops_the_outlines_before_any_other_work_if_memory_is_short`, and by hand `tests/faults/index/download_pins_outlines_and_the_tablet_is_killed.py`. The first and the last of those three ways have no test, since a replica gets outlines only from 150,000 records.

**Cost.** Beginning a step copies the list of leaves of each branch that has planes, and swaps the view once more. That was not timed.

**What still waits.** Memory is looked at once a second, and between steps. So a drop waits for the step of upkeep or the install that is under way. A node's search replica looks only while it follows a new version, and its searches keep the version before until that step ends.

**Not built.** Outlines could lie in one slot that all snapshots share, and that any thread may empty. That would end those waits too, but each search would have to take hold of the slot's content first.
