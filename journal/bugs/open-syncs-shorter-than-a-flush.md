# Syncs that are shorter than a flush bring no delete

**How it showed.** An independent test of the fixes of disks found it, also in 0.3.0: with 1 s for each flush, forty syncs of 1 s downloaded nothing.

**Cause.** Beginning a step flushes its folder, and a sync that times out meanwhile drops what it has begun.

**It is open.** A download [now outlasts a timeout](timeout-lost-a-download-in-memory.md), but its beginning does not. The blocking call should put it among the steps between turns by itself.

**Test.** `tests/faults/index/short_syncs_on_a_slow_disk_never_bring_a_delete.py` is expected to fail. Its flush and its timeout race, and in one of two later runs the delete arrived after 15 syncs. So CI leaves it out, and the bug needs a direct test.
