# A full tablet doesn't get a held capture back from a rollback that it hears of late

**Found by** the simulator, on seed 403879.

**How it shows.** The back office deletes a held capture, and rolls that back. The tablet hears of the delete, but of the rollback only after a week, and its disk is full meanwhile. The capture is in the cloud again, but not in that tablet's searches.

**Cause.** A tablet keeps an ended capture's original until it knows that no rollback has undone the end. One that is short of space keeps it for the week alone.

**Why it was left.** The news may need that very space, and without it no delete reaches the tablet. The tablet could fetch such a capture from the cloud instead, but the protocol has no such request. Nothing was built.

**Test.** `a_full_tablet_gets_back_a_held_capture_whose_rollback_it_hears_of_late` is expected to fail. The simulator excuses this on any tablet that has ever been full, which is wider than the bug.
