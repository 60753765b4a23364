# A store that had gone back and only read left other nodes open

**Found by** an independent test of leads from a review.

**How it showed.** One node closed, and another went on serving a tablet whose revocation the store had lost.

**Cause.** The evidence travelled only as an object in the store.

**Fix.** Pings and their answers carry it too, and each node weighs it against the store for itself. A node also takes it from a ping with the key of an earlier run, which is all that nodes know of each other if they have started on such a store.

**What is left.** Nodes that start on a store that only reads, and has no heartbeat with their addresses, can't know of each other. Each closes once a tablet or its own cache shows it the loss.

**Tests.** `tests/faults/repairs/frozen_snapshot_serves_a_revoked_tablet.py` and `every_node_closes_though_the_store_takes_no_evidence`.

**Cost.** One optional field in a ping. The other nodes close up to a beat later.
