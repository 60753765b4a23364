# Open: an unsent correction loses if the restored region has no write of its tablet

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

**How it shows.** A tablet corrects a capture offline, and its app stays open. After `--accept-loss` the back office upserts or deletes that id, and the correction loses. It is in the feed, and counts in `overruled_writes`.
Neither writer knew of the other, so no promise is broken. But [the protocol](../../docs/protocol.md#a-wrong-calendar) says that the correction wins, and it does if the backup has any write of that tablet's.

**Cause.** `apply_timestamps` in `crates/region/src/state.rs` notes a write at the floor only for a device that the region knows, so that its state doesn't grow with each id that has a slash.
The survey then lacks `is_floor_used`, and the tablet lifts nothing.

The same happens if a second lossy restore follows the admin write before the tablet syncs. The survey asks whether the highest time equals the present floor, and that has moved.
`UNUSUAL=1 restores.py --steps 'add s/2; sync s; correct s/1; backup 0; lose 0; delete s/1; backup 1; lose 1'` shows that.

**What was weighed.** Nothing was built. The region could note such writes for enrolled names.

**Test,** expected to fail: `tests/faults/office/unsent_correction_loses_if_the_backup_has_no_write_of_its_tablet.py`.
