# After 128 opens and a move, an admin write ended an unsent capture

**Found by** the project's own test, which was a known issue of 0.5.0.

**How it showed.** A tablet had unsent adds from over 128 opens, was moved, and added to its new region. While it had no seat, it sent a delete. The back office then deleted one of the unsent captures, which should have won and lost.

**Cause.** [The delete goes first](delete-waits-for-a-seat.md), and announces only the oldest 128 streams, which were the old region's. So the new region [awaited no add](admin-write-over-a-backlog.md), and gave the admin write the delete's time.

**Fix.** Any run of deletes begins a backlog, which ends once an add has passed them all. A former region gets no adds, so its deletes count for all ids after one or two weeks. The announced adds were meant to go, but a node of 0.5.0 beside this one knows of a backlog only by them.

**Tests.** `an_admin_delete_loses_to_an_unsent_capture_though_130_opens_came_before_a_move`, and `a_delete_stays_ahead_for_a_week_or_for_as_long_as_an_add_is_awaited`.

**Cost.** About 18 bytes of a checkpoint for each delete since its tablet's last add. The old rule still applies while a node of 0.5.0 writes the region, and past 65,536 such deletes.
