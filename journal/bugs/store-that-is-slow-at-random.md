# Healthy nodes stood aside on a store that was slow at random

**How it showed.** Three like nodes wrote six regions for 300 s on a virtual clock. Some share of all their writes took 3 s, and the rest 50 ms. Nodes stood aside, and answered 503 at `/healthz`, for this long in all:

| Slow writes | 5% | 10% | 20% | 30% | 50% | 80% |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0 | 7.5 s | 149 s | 91 s | 83 s | 0 |
| After | 0 | 0 | 0 | 0 | 0 | 0 |

**Cause.** A node blamed itself after one slow trial of its own beside quick ones of another node. On such a store that is a matter of luck, and each relapse doubled the absence. The tests had only stores that were evenly slow.

**A wrong guess.** The first suspect was a store with one slow write in fifty. Sixty runs of a minute on it moved nothing.

**Fix.** A trial that could put its node aside, and isn't quick, gets up to eight copies, an eighth of the usual time apart, and passes if any does. And after a slow trial, a node's next three quick ones are no evidence against another.

**Rejected.** Several failed trials in a row would add 2 s each to a real failover. Copies of every trial were tried first. On links that were full for all nodes they took enough of the writer's to move two commits, which an existing test caught. Copies of long trials would fill a slow link and fail it, so the copies have 1 MiB in all. A trial of over 1 MiB has none, and relies on its limit of 4 to 10 s.

**Test.** `a_store_whose_writes_are_slow_at_random_puts_no_healthy_node_aside`.

**Cost.** Up to eight more small reads and writes for a slow trial. Just after a stall of the whole store, a broken writer is found about 1.5 s later.
