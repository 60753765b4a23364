# A silently lost node kept deletes from idle tablets for 55 s

**How it showed.** A node was frozen, and the tablets whose polls it held went on finding a record that another node had deleted.

**Cause.** A held poll's only sign of life came every 50 s.

**Fix.** The tablet [asks for one every 10 s](../held-polls.md#noticing-a-lost-node), and polls elsewhere when one is 2.5 s late.

**Tests.** `a_delete_arrives_within_fifteen_seconds_of_the_silent_loss_of_the_node_that_holds_the_poll`, and `tests/faults/cloud/idle_tablets_miss_deletes_after_a_lost_node.py`.

**Cost.** An idle tablet takes 1.6 MB a day instead of 0.44, and its radio wakes five times as often.
