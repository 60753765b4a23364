# Mending overwrote a sound blob

**Found by** an independent test of restores.

**How it showed.** The backup had two damaged blobs, and the lost store a third. The restore took all three, and exited 0.

**Cause.** All objects that differed were swapped together, and kept if `verify` then counted fewer faults.

**Fix.** An object is replaced only if `verify` blames it, and doesn't blame the lost store's when that stands in for it in memory.

**Tests.** `each_blob_is_taken_from_the_store_that_has_it_sound`.

**Cost.** Two runs of `verify` for each damaged object of the worst region. Two damaged stripes of one slot aren't mended.
