# A deleted record under a lost index of originals isn't erased

**How it showed.** The developer of [a neighbouring fix](damaged-blob-was-never-erased.md) noted it, and a test confirms it.

**Cause.** Only the index says where a run's blocks are, and which keys they begin with. Without it an erasure can't copy the live records out of those blobs, so the blobs stay.

**What was tried.** The blobs that stay are now [only those from before the index](lost-index-kept-later-records.md). They go once the index is put back, or their live records have been deleted or written again.
Removing them sooner would destroy the only originals of live records for one missing object, so that was rejected. A blob has no framing or checksums of its own, so rebuilding the index from it would be a guess.

**Test.** `a_record_under_a_lost_index_of_originals_is_erased` is expected to fail. `the_records_under_a_lost_index_of_originals_are_erased_once_none_is_live` shows the way out.
