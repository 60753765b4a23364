# A region whose log can't be read stops the erasure of all uploads

**Found by** an independent test of operations.

**How it shows.** One slot with no checkpoint after it is damaged, and the node restarts. After 60 days another, sound region's deleted captures are still under `uploads/`.

**Cause.** An object of uploads may serve any region, so a sweep first logs a fence in each. A log whose end can't be read takes none, and that ends the sweep.

**What was considered.** Passing that region over would erase captures that its log refers to, and that putting the slot back would otherwise recover. The sweep would have to tell from each object whose uploads it has. No fix has been tried.

**Test.** `tests/faults/operations/unreadable_log_stops_all_erasure_of_uploads.py` is expected to fail.
