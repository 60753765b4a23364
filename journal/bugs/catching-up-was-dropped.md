# A node that was far behind a log never caught up

**How it showed.** On a store that took 0.2 s a call, a node that was 200 slots behind a region answered 503 to every write to it, for good.

**Cause.** The read of the log's end belonged to the request that began it. That request gave up after 4 s, the read was dropped, and the next began from the same slot.

**Fix.** The read runs as a task of the node's, and is kept when its caller has gone. At most two such reads of a log go on at once. Keeping each window of slots instead would have cost a read of the floor for each, and a node that was
very far behind would have crawled rather than gone to a checkpoint.

**Test.** `slow_store::a_node_catches_up_with_a_long_log_though_each_caller_gives_up_first`, which failed before at 250 slots.

**Cost.** One task for each shared read.
