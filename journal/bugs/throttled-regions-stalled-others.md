# Four throttled regions stalled all others of their node

**How it showed.** An independent test of the back office found it in 0.3.0: a fifth region's sync took 55 s.

**Cause.** A publish kept one of four permits while the store told it to slow down.

**Fix.** After 2 s, a publish of up to 500 changes swaps its permits for one of 32 others. Dropping its draft instead would starve every region while the whole bucket is throttled.

**Test.** `a_region_is_published_while_the_store_is_slow_to_take_twelve_others`, and `tests/faults/office/throttled_regions_stop_all_others.py`.

**Cost.** Up to 32 more small drafts in memory. Permits bound a node's memory, so 36 throttled regions of one node, or four under bulk loads, still hold up the rest.

**Since then** the swap has gone. [A publish takes its turn by its size](../shared-queues.md), so bulk loads hold up no small one.
