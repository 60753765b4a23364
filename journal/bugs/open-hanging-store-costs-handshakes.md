# Open: a store that hangs costs each tablet a handshake every few seconds

**How it shows.** With the store hung for ten minutes, each of 1,800 clients [opened a connection every 1 to 3 s](../where-the-fleets-time-goes.md#other-failures). One real tablet beside three nodes opened 31 in a minute.
I had expected a store that answers 500 at once to make a control that passes, but that gave 20.

**Cause, which was not traced.** Probably each late reply sets off probes of the other nodes, which answer, so the tablet keeps trying them and never backs off for long.

**Options.** None was tried. A longer backoff must not slow the failover from one lost node.

**Test.** `tests/faults/tablet/hanging_store_costs_a_handshake_every_few_seconds.py`, by hand, as it takes minutes.
