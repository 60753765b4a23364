# A conflict kept an erased id

**Found by** an independent test of the operator's tools.

**How it showed.** A node of 0.4.0 erased a quiet region's log. A month after the next upgrade, a conflict's object still had the id in clear text.

**Cause.** Conflicts were removed only by the collection that raised the floor. A kill just after the raise left them too.

**Fix.** Every collection removes those under the floor.

**Tests.** `conflicts_keep_erased_ids_after_going_back.py`, `one_failed_collection_keeps_a_conflicts_id_for_good.py` and `a_collection_removes_the_conflicts_that_an_earlier_one_has_left`.

**Cost.** One listing for each region in each collection.
