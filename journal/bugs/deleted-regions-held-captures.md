# A restore revived a deleted region's held captures

**Found by** the simulator, and traced by an independent test of its seeds.

**How it showed.** A snapshot took one write to a region that the lost store had deleted. After the restore, a tablet searched held captures that the deletion had ended.

**Cause.** Beside later writes, a deletion is carried over as a delete of each id. The list had only the region's records.

**Fix.** It also has the captures that the snapshot's log holds. Those whose slots have been collected aren't known.

**Tests.** Seed 79 showed it. `a_lost_deletion_of_a_region_ends_the_held_captures_of_a_snapshot_that_has_served` checks the cloud's side.

**Cost.** Such a restore reads that region's log once more.
