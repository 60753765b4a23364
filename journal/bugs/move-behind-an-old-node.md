# A move in two steps stops deletes behind a node of 0.3.0

**Found by** an independent test of the fixes of moves: `tests/faults/upgrade/move_in_two_steps_stops_deletes_behind_an_old_node.py`. It now runs beside 0.4.0, and passes.

**How it shows.** During a rolling upgrade, a tablet that talks to a node of 0.3.0 gets no deletes of a region that it still searches. 0.3.0 alone does the same. It ends when that node is upgraded.

**Cause.** Such a move is begun by [the tablet's poll](moves-that-the-tablet-never-heard-of.md), with an entry that 0.3.0 ignores.

**What was tried.** An earlier fix began a move at every shorter list of regions, which 0.3.0 replayed alike. It also went on serving a region that had been taken from a tablet which had all its others.

**How it ended.** Nodes no longer run beside 0.3.0, and 0.4.0 follows that entry.
