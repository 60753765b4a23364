# A running node just behind a lost slot gives stale reads

**How it showed.** Reading the fix for gaps in logs showed it, and a test confirmed it: the node returned a record whose delete was in the lost slot.

**Cause.** A node that follows a region's log takes a missing slot for the end, and asks for the one after it only every 15 minutes.

**It is open.** Asking each time would add a request to every read of a log, and would still miss a gap of two slots. That has not been built.

**Test.** `a_running_node_that_is_just_behind_a_lost_slot_gives_no_stale_read` is expected to fail.
