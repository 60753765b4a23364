# A slow node kept its regions, and its tablets stalled

**Found by** the run of the whole fleet on release 0.5.0.

**How it showed.** The tablets of a node on a slower machine drained two minutes after the others, and stalled for up to 30 s.

**Cause.** Regions went by their hash alone, so the node could only take seats back.

**Fix.** It [gives up a share of its regions](../a-late-node-gives-up-regions.md).

**Tests.** `crates/cloud/tests/node/failover/slow.rs`, and those of `cluster/weight`.

**Cost.** A region that moves loses a few races, and its caches and search replica are cold. A node that has mended needs about two minutes to get all its regions back, where one that stood aside needed seconds.
A slow node no longer fails a balancer's check, so tablets behind one stay with it until it refuses them. When most nodes are nearly full, [regions go to and fro](open-regions-go-to-and-fro-among-full-nodes.md).
