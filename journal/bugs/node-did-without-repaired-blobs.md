# A node did without blobs that a repair had put back

**Found by** an independent test of the operator's tools.

**How it showed.** A repair put a region's blobs back while its node ran. The next version dropped the region's history all the same, and a rollback got 410.

**Cause.** A node took a blob for lost for an hour, and didn't read it meanwhile.

**Fix.** It reads each lost blob again before a draft, and in each round of its upkeep.

**Tests.** `tests/faults/repairs/node_does_without_blobs_that_a_repair_has_put_back.py` and `a_running_node_uses_the_blobs_that_a_repair_has_put_back`.

**Cost.** One read for each lost blob every 5 s, and one for each draft, until the node forgets that blob an hour later.
