# One region's listed but unfound blob stops the repairs of other regions

**Found by** an independent test of the store's fixes. Release 0.3.0 doesn't do it.

**How it shows.** The bucket lists one blob of region `a` and answers 404 for it. Region `b` has lost a blob that can be made again. No upkeep makes it again, so every export of `b` breaks off until `a` is mended.

**Cause.** A repair now fails for such a blob, and `repair_blobs` leaves its loop over the regions at the first error.

**Fix.** Upkeep tries every region, and then reports the first failure.

**Test.** `tests/faults/cloud/unreadable_blob_stops_the_repairs_of_other_regions.py`.

**Cost.** None.
