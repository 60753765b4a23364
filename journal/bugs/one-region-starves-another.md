# One region's failure kept a sync from the others

**How it showed.** On a full disk, one insert in a tablet's first region kept a delete in its second from arriving.

**Cause.** A sync always took the first region that was behind, and ended when that failed for good.

**Fix.** A region that fails or must wait gives way to the next. The sync reports the first lasting failure once the others are done.

**Test.** `a_region_that_has_no_room_keeps_no_other_from_its_deletes`.

**Cost.** A sync that is bound to fail takes its few tries for each region.
