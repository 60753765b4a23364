# A closed cloud's revocation misses a paused node of 0.3.0

**How it shows.** The store has gone back, the cloud is closed, and a key's revocation returns 200. A node of 0.3.0 goes on after a pause of over ten minutes, and lets the key in until the revocation is logged.

**Cause.** Only the control log reaches such a node, and a closed cloud [keeps its revocations beside that](closed-cloud-forked-its-logs.md) unless an old node is running. A long-paused one has no heartbeat left.
[The bar](old-node-let-a-closed-clouds-key-in.md) stops only an old node that starts.

**Test.** `a_closed_clouds_revocation_holds_at_an_old_node_that_was_paused_for_long` is expected to fail.
It stands in for the old node with one that sees the store without the objects that 0.3.0 doesn't read.
