# After 128 opens and a move, an admin write ends an unsent capture

**How it shows.** A tablet has unsent adds from over 128 opens, is moved, and adds to its new region. While it has no seat, it sends a delete. The back office then deletes one of the unsent captures, which should win and loses. It counts in `overruled_writes`.

**Cause.** [The delete goes first](delete-waits-for-a-seat.md), and announces only the oldest 128 streams, which are the old region's. So the new region [awaits no add](admin-write-over-a-backlog.md), and gives the admin write the delete's time. No deleted capture comes back.

**Lead.** Have `to_announce` take each region's oldest stream first. That is untried, and would end the rule that the announced streams are the oldest.

**Test,** expected to fail: `an_admin_delete_loses_to_an_unsent_capture_though_130_opens_came_before_a_move`. Its sibling with ten opens passes.
