# A running node just behind a lost slot gave stale reads

**How it showed.** Reading [the fix for gaps in logs](gap-in-a-log.md) showed it, and a test confirmed it: the node returned a record whose delete was in the lost slot, and told a tablet that it was in step.

**Cause.** A node that followed a region's log took a missing slot for the end, and asked for the one after it only every 15 minutes. Asking at every read had made an idle cloud too dear.

**Fix.** That cost came from the nodes' own upkeep, on which no answer rests. A read for a key now always asks, and so does a poll that is not held.
With held polls too, an idle fleet cost $106 a month against a limit of $100.

**Tests.** `a_running_node_that_is_just_behind_a_lost_slot_gives_no_stale_read`, `a_running_node_that_is_just_behind_a_lost_slot_tells_no_tablet_that_it_is_in_step`.

**Cost.** Such a read takes four requests in place of three, and no more round trips.

**What is left.** [Held polls](held-poll-behind-a-gap.md) have since been fixed. [A gap of several slots](stale-reads-behind-two-lost-slots.md) shows only at the next listing.
