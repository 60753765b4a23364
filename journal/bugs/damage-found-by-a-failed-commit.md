# A failed commit forgot the damage that it had found

**How it showed.** After one flipped bit among a replica's newest records, every sync failed, also after a restart, and nothing reported damage.

**Cause.** The commit found the damage and dropped the record in its draft. So it missed the manifest and was undone, with all knowledge of the damage.
Seeding had a cure for this, a check of the replica before a second try, but that check went on from where the daily one stood, and so skipped most blobs.

**Fix.** A repair marks the last commit as damaged before it begins, so upkeep repairs it whatever becomes of the draft. And when a comparison misses
its manifest, the replica itself finishes the current pass of the check and makes a whole one. Syncs and seeding share that.

**Test.** `damage_that_a_commit_meets_is_mended_wherever_the_daily_check_stands` in the replica's tests. The simulator now syncs each healed tablet before it checks its disk.

**Cost.** A comparison that misses reads the replica up to twice.
