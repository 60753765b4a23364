# An unsent correction lost if the restored region had no write of its tablet

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

**How it showed.** A tablet corrected a capture offline, and its app stayed open. After `--accept-loss` the back office upserted or deleted that id, and the correction lost. It was in the feed, and counted in `overruled_writes`.
Neither writer knew of the other, so no promise was broken. But [the protocol](../../docs/protocol.md#wrong-clocks) says that the correction wins.

**Cause.** A region noted a write at the floor only for a device that it knew, so that its state doesn't grow with each id that has a slash. The survey then lacked `is_floor_used`, and the tablet lifted nothing.
The same happened if a second lossy restore followed the admin write. The survey asked whether the highest time equals the present floor, and that had moved.

**Fix.** An admin write names the enrolled devices that are new to the region, and the region notes those. And any admin time above all of the device's own counts as a used floor, since only a floor puts it there.

**What was weighed.** Lifting after every lossy restore would need no word from the cloud. But it would put a lost tablet's unsent writes over its replacement's resends, with no admin write at all.

**Tests.** `tests/faults/office/unsent_correction_loses_if_the_backup_has_no_write_of_its_tablet.py` and `an_unsent_correction_beats_a_delete_from_between_two_lossy_restores`.

**Cost.** One optional field in such a write's entry, which 0.4.0 skips.
