# A brief cut between nodes kept deletes from idle tablets

**How it showed.** An independent test of the core found it in 0.3.0: after half a second of refused connections, tablets went on finding a deleted record for up to a minute.

**Cause.** A node that had committed in the writer's place threw the news away while it still took itself for the writer.

**Fix.** It keeps the news until another node is the writer.

**Test.** `a_delete_ends_a_hold_on_a_writer_that_refused_connections_for_a_moment`, and `tests/faults/cloud/brief_cut_between_nodes_delays_deletes.py`.

**Cost.** One request for each region that moves to a new node.
