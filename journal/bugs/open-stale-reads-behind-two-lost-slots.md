# A running node just behind two lost slots gives stale reads

**How it shows.** Another node logs three writes, and the store loses the first two before this node has read them. It then returns a record that the first had deleted.

**Cause.** A read asks for the two slots after its last one, and takes two 404s for the end of the log.

**What was tried.** The node used to go on like that until it opened the log again. Now one read for a caller in each 15 minutes lists the slots, which shows a gap of any length.
Asking for a third slot would only move the bug to three. Listing at every read would end it, and was not built: a listing costs a bucket twelve reads, and a folder store a walk through all of the log's slots.

**Tests.** `a_running_node_that_is_just_behind_two_lost_slots_gives_no_stale_read` is expected to fail. `a_running_node_notices_any_number_of_lost_slots_within_a_quarter_of_an_hour` shows the bound.

**Cost.** One listing in 15 minutes for each log that a node's callers read, which is at most $4.30 a month for a node with 300 regions. The read that makes it waits for it.
