# A dead node's heartbeat keeps lost objects from being put back

**Found by** an independent test of operations.

**How it shows.** The store goes back to a snapshot from before the upgrade, and a revocation is made in a new node's first seconds. Once the lost objects are put back, the control log's chain is broken and no node starts.

**Cause.** `is_of_one_release` takes a heartbeat that it has not yet watched for a live node's. So the revocation is logged, as it is [beside a running node of 0.3.0](putting-back-beside-an-old-node.md).

**Fix.** A closed cloud's revocation first waits for each heartbeat from before 0.4.0 to stir or die. Since [every revocation fills the next slots](stuck-commit-in-a-closed-cloud.md), the tests open the cloud with a restore.

**Tests.** `an_old_nodes_dead_heartbeat_does_not_keep_a_closed_cloud_from_being_restored`, and `tests/faults/operations/dead_old_heartbeats_spoil_putting_objects_back.py`, which is run by hand.

**Cost.** Such a revocation is confirmed some seconds later.
