# Open: a newer snapshot's old writes undo later captures

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

**How it shows.** An older backup is restored with `--accept-loss`, and a tablet adds or corrects a key. A newer snapshot then turns up, and is restored with `--lost-store`.
What the back office had written to that id between the two copies now ends the confirmed capture, though the tablet knew of that write. The capture stays in the feed, and nothing counts the loss. The snapshot need never have served.

**Cause.** Only a copy that `backup` made is `RestoredStore::Copy`, in `crates/cloud/src/node/restore/lost_store.rs`. Every slot that any other store has alone counts as written after the lost history, and is repeated behind what is carried over.
[The fix for newer backups](newer-backup-after-a-lossy-restore.md) therefore misses snapshots, which the manual allows in their place.

**What was weighed.** Nothing was built. The lost store names its own lossy restore, and so a time before which the snapshot's slots can't be later ones.

**Test,** expected to fail: `tests/faults/office/newer_snapshots_delete_ends_a_later_capture.py`.
