# One panic ended a node's upkeep, or a region's commits

**How it showed.** An independent reading of the design found it, and a store that panics once confirmed it. The node never published unasked again. A panic in a commit hung that region's later writes. No input is known that causes either.

**Cause.** All duties share one task, whose end nobody watched. A region's queue stayed marked as committing once its task had gone.

**Fix.** A panic in a round of a duty, in one region's share of it, or in a commit is a failure of that piece of work. If the task ends even so, as by a panic in the pings, the node leaves the cloud and exits with an error.
Exiting at every panic was rejected: a region whose data causes one would stop each node in turn.

**Tests.** `a_node_goes_on_publishing_after_a_panic_in_any_duty` and `a_region_takes_writes_after_a_panic_in_a_commit` failed before. `a_node_stops_with_an_error_once_its_upkeep_has_panicked` is of the new rule.

**Cost.** None.
