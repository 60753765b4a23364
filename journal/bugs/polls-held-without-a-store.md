# A node that had lost its store went on holding polls

**Found by** an independent test of the core.

**How it showed.** With one of two nodes cut off from the bucket, its idle tablets returned a deleted record for ten minutes, and showed no error.

**Cause.** A hold ended only for news that the node had seen, and each failed look at the store was dropped. The node's keep-alive bytes kept the tablets waiting.

**Fix.** A hold also ends once its node stands aside, or its calls have stalled and a check of the store fails too. The poll then fails as any other would, and the tablet tries the next node. One failed call isn't enough, as it would end thousands of holds together.

**Tests.** `a_node_that_has_lost_its_store_holds_no_poll`.

**Cost.** Each held poll wakes once a second. While the store is lost to all nodes, idle tablets retry as they do after any failure.
