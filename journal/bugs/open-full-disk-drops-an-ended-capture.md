# A full tablet doesn't get a held capture back from a rollback that it has no room to hear of

**Found by** the simulator, on seed 403879.

**How it shows.** The back office deletes a held capture, and rolls that back. The tablet hears of the delete, but of the rollback only after a week, and a download fails on its full disk meanwhile. The capture is in the cloud again, but not in that tablet's searches.

**Cause.** A tablet keeps an ended capture's original until it knows that no rollback has undone the end. One that was short of space kept it for the week alone.

**Fixed in part.** It now waits for the news on a short disk too, and gives the original up only once a download has failed there. So a full tablet that is offline frees those originals later than before.

**Why the rest was left.** The news may need that very space, and without it no delete reaches the tablet. The tablet could fetch such a capture from the cloud instead, but it has no way to log an add again under its old id. That was not built.

**Tests.** `a_full_tablet_gets_back_a_held_capture_whose_rollback_it_hears_of_late` passes, and `a_tablet_with_no_room_for_the_news_of_a_rollback_gets_back_its_held_capture` is expected to fail. The simulator excuses this on any tablet that has ever been full, which is wider than the bug.
