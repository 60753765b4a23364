# A dead node's heartbeat keeps lost objects from being put back

**Found by** an independent test of operations.

**How it shows.** The store goes back to a snapshot from before the upgrade, and a revocation is made in a new node's first seconds. Once the lost objects are put back, the control log's chain is broken and no node starts.

**Cause.** `is_of_one_release` takes a heartbeat that it has not yet watched for a live node's. So the revocation is logged, as it is [beside a running node of 0.3.0](open-putting-back-beside-an-old-node.md).

**Lead.** The revocation could first wait for each such heartbeat to stir or die, as `find_node_lacking` does. No fix has been tried.

**Test.** `tests/faults/operations/dead_old_heartbeats_spoil_putting_objects_back.py` fails. It has to revoke within those seconds, so it is run by hand.
