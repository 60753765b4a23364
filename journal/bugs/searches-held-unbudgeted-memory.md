# Searches of all regions, promotions and previews filled a node

**Found by** an independent test of access and limits, and tests of nodes and of the back office.

**How it showed.** 200 grouped searches of 200 bytes, or 200 previews of an import, aborted a node at 8 GiB. Sixty promotions behind a stalled commit took 3.4 GiB.

**Cause.** Each was let in by the length of its body, and held candidates, ids or records while it waited. An import's parts were all loaded before their records were counted.

**Fix.** `Budget::reserve` waits for the most that a request can hold, with the same fair shares as for writes. Searches of several regions, promotions and imports of one part use it. Other nodes' shares of a search have a budget apart, or two nodes could wait for each other. A preview takes its turn before it reads anything, and parts are counted as they are read. A pass over the other routes found two with no limit, the audit and `verify`, which now take turns.

At first a search held its reservation while it waited for a slow region's publish, and a test of the fix showed other searches waiting a minute behind it. One of over 2 MiB now waits for the publishes first, which costs it one more read of each region's log.

**Tests.** `overload::reservations` in the node's suite.

**Cost.** The reservations suppose the longest payloads. One key runs one grouped search for 1,000 hits at a time on a node, and two or three promotions of 10,000 ids. The rest wait.
