# A slightly slow tablet believed one fast node

**Found by** an independent test of the fixes of resends and dates.

**How it showed.** With a tablet 10 s slow and a node an hour fast, a lost tablet's old delete ended its replacement's capture.

**Cause.** A calendar that was behind both other clocks took the later of them. That came with [the fix for a lagging store](dates-that-reversed-writes.md).

**Fix.** A calendar that is within a minute of the store's time, and nearer to it than the node is, bears the store's time out, unless [it may have missed the same outage](slow-tablet-bore-out-a-lagging-store.md).

**Test.** `tests/faults/tablet/slightly_slow_tablet_believes_one_fast_node.py`.

**Cost.** None. A tablet that is slow by more, or has rebooted since it saw the two agree, [still believes the node](calendars-that-leave-no-trace.md).
