# A writer that lost its races gained more rivals

**How it showed.** An independent reading of the design found it. A writer lost 32 races for its log and answered 503, and the node that had passed the request on then joined the race.

**Cause.** A healthy node took every 5xx for a fault of the writer's own.

**Fix.** Contention has the code `contended`, and is passed back with `Retry-After`. A failure of the writer's own store is still taken over, which is what keeps such a region writable.

**Test.** `a_node_joins_no_race_that_the_writer_keeps_losing`.

**Cost.** That client waits a second and tries again. Nodes of 0.3.0 neither send nor heed the code.
