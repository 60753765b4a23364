# A held poll behind a lost slot ended in step

**Found by** a developer's reading of [the fix for other reads](running-node-behind-a-gap.md), and confirmed by a test.

**How it showed.** A node was just behind a lost slot that held a delete. For up to 15 minutes it told an idle tablet that it was in step.

**Cause.** Held polls didn't ask for the slot after the next, as that had taken an idle fleet past its limit of $100 a month.

**Fix.** Every poll asks. Upkeep pays for that: it read each region's log once a minute, and now does without if another read is that recent.

**Test.** `a_held_poll_just_behind_a_lost_slot_does_not_end_in_step`. The limits of the tests of an idle fleet's cost are unchanged.

**Cost.** A held poll's read takes four requests in place of three. Upkeep may notice another node's commit a minute later.
