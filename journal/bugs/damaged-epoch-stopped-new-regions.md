# A damaged epoch stopped every new region

**How it showed.** An independent test of the cloud found it in 0.3.0: after one flipped bit in the newest centroids, a new region's first upsert was confirmed and couldn't be read, and `retrain` failed.

**Cause.** Only centroids that had been collected were excused, though they serve only to keep cells even.

**Fix.** Damaged centroids count as gone. The log of epochs is also [read past damage](damaged-edition-stopped-a-region.md).

**Test.** `a_new_region_is_published_and_retrained_though_the_newest_epoch_is_damaged`, and `tests/faults/cloud/damaged_epoch_stops_every_new_region.py`.

**Cost.** The next retrain starts afresh, and so moves more records between cells.
