# A region whose log can't be read stops the erasure of all uploads

**Found by** an independent test of operations.

**How it shows.** One slot with no checkpoint after it is damaged, and the node restarts. After 60 days another, sound region's deleted captures are still under `uploads/`.

**Cause.** An object of uploads may serve any region, so a sweep first logs a fence in each. A log whose end can't be read takes none, and that ends the sweep.

**What is fixed.** The sweep passes such a region over if no tablet has ever written to it, as its log can then refer to no upload. See `the_unreadable_log_of_a_region_without_tablets_stops_no_erasure_of_uploads`, and `tests/faults/operations/unreadable_log_stops_all_erasure_of_uploads.py`.

**What is left.** Passing over a region that has tablets would erase captures that putting the slot back would otherwise recover. An object doesn't say whose uploads it has.

So erasure waits, `verify` names the slot, and [`verify --repair-from`](../repair-from-a-backup.md) ends the wait.

**Test.** `uploads_are_erased_once_the_unreadable_log_of_a_region_with_tablets_is_repaired`.
