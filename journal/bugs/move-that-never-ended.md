# A moved tablet could read its old regions for good

**Found by** a review of the journal.

**How it showed.** A reassigned token that never polled its new region with a complete version went on getting the old regions' new records.

**Cause.** Only the tablet's own report ended a move. A time limit had been rejected, as a tablet may be offline for longer than any.

**Fix.** The limit of 30 days counts from the token's first poll or download of an old region after the reassignment, which a node notes in `leaving/NAME`. Past it, the node refuses the region and logs the order to drop it, so that an honest tablet doesn't go on searching records whose deletes it no longer gets.

**Tests.** `a_device_that_never_arrives_loses_its_old_region_a_month_after_it_first_reads_it`.

**Cost.** A tablet that takes over 30 days to fetch its new regions, once it has heard of them, finds nothing of the old ones for the rest. Each request for an old region makes one more read of the store. Nodes of 0.3.0 don't check the limit, and a restore from a backup starts it again.
