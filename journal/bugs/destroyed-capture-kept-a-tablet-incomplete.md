# A destroyed capture kept a full tablet's answers incomplete

**Found by** the simulator.

**How it showed.** A restore made evicted captures pending again, and so searched. Some lay in a part of the log that was known to be destroyed. Answers then said `complete: false`, and lists failed, for as long as the disk was full.

**Cause.** Searches read such captures from the log until a flush has indexed them or set them aside. They took a destroyed one for one that can't be read for now.

**Fix.** They leave out the captures that are known to be destroyed, as they do after that flush. The status reports the loss as before.

**Test.** `destroyed_captures_that_would_be_searched_again_leave_a_full_tablet_complete`.

**Cost.** None.
