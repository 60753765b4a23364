# A rollback went to a version that a snapshot had made again

**How it showed.** In the simulator's seed 1232, nodes ran on a snapshot before its restore. A rollback to a version of the lost history then succeeded, and gave other records.

**Cause.** A restore refuses the versions that it grafts or jumps over. A snapshot that takes any write first makes the lost store's next numbers again, and those were neither.

**Fix.** The salvage logs those numbers before its jump, and a rollback to one is refused as gone. A snapshot that has passed all of the lost store's versions makes no jump, and keeps its own meanings.

**Test.** `a_rollback_to_a_version_that_both_a_snapshot_and_the_lost_store_made_is_refused`.

**Cost.** The snapshot's own early versions can't be rolled back to.
