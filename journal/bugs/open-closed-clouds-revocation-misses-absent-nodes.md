# A closed cloud's revocation misses nodes that can't be asked

**How it shows.** The store has gone back, the cloud is closed, and a key's revocation returns 200. Then either of two things happens.

- A delete by that key lands, which a node had sent just before it was killed.
- A node of 0.3.0 goes on after a pause of over ten minutes, and lets the key in until the revocation is logged.

**Cause.** Only a slot stops the first, and only the control log reaches the second. A closed cloud [leaves those names free](closed-cloud-forked-its-logs.md) for the lost objects.
So it writes there only for [a node that says it has a write under way](stuck-commit-in-a-closed-cloud.md), or for an old node that is running. A killed node says nothing, and a long-paused one has no heartbeat left.

**What was considered.** Writing to the logs regardless is what 0.3.0 did, and it kept the lost objects from being put back after every such revocation. Answering 503 after any node's death only moves the bug to the end of some wait,
as nothing bounds how late a write lands. [The bar](old-node-let-a-closed-clouds-key-in.md) stops only an old node that starts.

**Tests.** `a_closed_clouds_revocation_stops_a_write_that_a_killed_node_had_sent` and `a_closed_clouds_revocation_holds_at_an_old_node_that_was_paused_for_long` are expected to fail.
The second stands in for the old node with one that sees the store without the objects that 0.3.0 doesn't read.
