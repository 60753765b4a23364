# A closed cloud's revocation misses a paused node of 0.3.0

**How it shows.** The store has gone back, the cloud is closed, and a key's revocation returns 200. A node of 0.3.0 goes on after a pause of over ten minutes, and lets the key in until the revocation is logged.

**Cause.** Only the control log reaches such a node, and a closed cloud [keeps its revocations beside that](closed-cloud-forked-its-logs.md) unless an old node is running. A long-paused one has no heartbeat left.
[The bar](old-node-let-a-closed-clouds-key-in.md) stops only an old node that starts.

**Fix.** Nodes of 0.3.0 [no longer run beside this release](../refusing-old-nodes.md). The upgrade's steps say to stop a paused one for good, and the status names one that goes on all the same.

**Test.** The test that was expected to fail stood in for the old node, and went with it. `the_status_names_an_old_node_that_was_paused_throughout_the_upgrade` checks the warning.
