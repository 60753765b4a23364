# A full disk took no delete after a restore

**Found by** an independent test of upgrades.

**How it showed.** Another app had filled a tablet's disk, and the cloud was restored. Every sync then failed, though one delete was all that differed.

**Cause.** Only a pack could use the reserve, since only its size is known beforehand. The step over a restore is a comparison, as is that after 23 days away or after damage.

**Fix.** A comparison of a replica that has a version is downloaded into memory if the disk is full, or if it has just run out of room there. Once it knows which records it lacks, it stops if they don't fit the reserve. That version is then not tried in memory again, so a full disk costs the link one sketch.

**Test.** Three in `crates/field/tests/field/tablets/unwritable.rs`, and `tests/faults/upgrade/full_disk_takes_no_delete_after_a_restore.py`.

**Cost.** Up to 64 MB of memory during such a comparison, and a restart begins it anew.
