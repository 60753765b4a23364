# Open: visits a month apart must each carry the list of cells

**Found by** reading what [an earlier fix](short-visits.md) had left.

**How it shows.** A tablet has been away for over 23 days, so it has no packs to go by, and has missed a retrain. If its visits within 8 days can't carry the table, the sketch and each record's cell, it never gets a version, and so no delete. For 2,000,000 records that is about 3 MB, or two minutes at 200 kbps. Its syncs fail, and its answers name the version that it has.

**Cause.** A version's hash covers each record's cell, and each retrain moves 29% of the records. So a part of one month's list is of no use the next.

**What was tried.** Sums of parts of cells were built and [failed](short-visits.md), and [sketches](../comparing-by-sketch.md) took the limit from 16 MB to this. Two more were thought through, and not built:

- The sketch alone shows which records are gone, so the tablet could drop them at once. It would then hold no whole version, which promise 2 forbids.
- The cloud could keep a version for as long as some tablet is still fetching it. One tablet could then hold up erasure for ever.

A fix needs a proof of a version that leaves cells out, and a replica that can follow packs while it regroups. That changes the manifest's format.

**Test.** `visits_a_month_apart_add_up_though_none_carries_the_list_of_cells` is expected to fail.
