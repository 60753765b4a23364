# A slightly slow tablet believes one fast node

**How it showed.** An independent test of the fixes of resends and dates found it: with a tablet 10 s slow and a node an hour fast, a lost tablet's old delete ended its replacement's capture. 0.3.0 does the same, but the first form of [dating](../dating-opens.md) didn't.

**Cause.** If no two clocks agree, `agreed_time` takes the latest. That came with [the fix for a lagging store](dates-that-reversed-writes.md).

**It is open.** No fix has been tried yet.

**Test.** `tests/faults/tablet/slightly_slow_tablet_believes_one_fast_node.py` is expected to fail.
