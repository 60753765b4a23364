# A node was healthy while its bucket didn't exist

**How it showed.** `/healthz` answered 200, so a balancer kept sending requests to the node.

**Cause.** The check read an object that need not exist, and S3 answers 404 for a missing bucket as for a missing object.

**Fix.** It reads the store's `identity`, which must be there and be the one that the node started with: see [store-away.md](store-away.md).

**Test.** `a_node_starts_no_new_history_and_joins_none_while_its_store_is_away`.

**Cost.** None: it is still one read a second at most.

A node of an earlier release also answers 200 there once the store's format has shut it out. No later build can change that, so the manual's steps for an upgrade avoid it.
