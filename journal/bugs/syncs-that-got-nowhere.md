# Syncs went round in circles, or forgot a frozen node

**Found by.** Independent tests of upgrades and of apps.

**How it showed.** With `first`, a sync waited out its timeout when its budget ended between two regions, or when the disk had room for only the first
records. Syncs of up to 2 s never left a frozen node.

**Cause.** One region gave way to another that the sync had given up. After a full disk a step begins afresh, and its empty first part passed for
progress, also in the background loop. A node's silence was known only to the request that the end of the sync dropped.

**Fix.** No region waits for one that was given up. After a fault of the device's own, only a new version resets the pauses. The waits of dropped
requests add up for each stay at a URL, and the link moves on when they reach what one request is allowed.

**Test.** `crates/field/tests/field/tablets/stuck.rs`.

**Cost.** Syncs that are shorter than the link's round trip now change nodes.
