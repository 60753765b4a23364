# A damaged blob of originals was never erased

**How it showed.** A known issue of 0.3.0, from a developer's test. Deleted records stayed in the sound part of that blob.

**Cause.** An erasure goes on naming the blocks that it can't read, so that a backup can mend them. That kept their whole blob.

**Fix.** The erasure notes such blobs in its edition. Once that is the oldest, a collection reads the named blocks again, and deletes the blob if each still fails its checksum. The blocks stay named, so a backup's copy mends the region as before. A blob that was put back meanwhile stays.

**Tests.** `deleted_records_that_share_a_blob_with_damaged_originals_are_erased`, which was expected to fail.

**Cost.** The damaged bytes are gone too, so they can't be salvaged by hand. A node of 0.3.0 drops the note, and the blob then stays until the next erasure.

**What is left.** Until its repair, [a lost index of originals](erasure-under-a-lost-index.md) keeps every blob that it could name, as those hold sound originals of live records.
