# A lost index of originals kept later records from being erased

**How it showed.** A developer's test of [a known gap](erasure-under-a-lost-index.md) found it wider than was known. Records that were written after the loss stayed in the store too.

**Cause.** A collection spares each blob that the lost index could name. It compared only blobs that are named by their snapshot, and so spared every import and every erasure's copy of the region, for good.

**Fix.** Those blobs are dated by the snapshot that they were staged on.

**Test.** `records_that_came_after_a_lost_index_of_originals_are_erased`.

**Cost.** None.
