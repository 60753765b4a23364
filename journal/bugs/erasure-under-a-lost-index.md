# A deleted record under a lost index of originals wasn't erased, even once that was back

**How it showed.** The developer of [a neighbouring fix](damaged-blob-was-never-erased.md) noted it, and a test confirms it.

**Cause.** Only the index says where a run's blocks are, and which keys they begin with. Without it an erasure can't copy the live records out of those blobs, so the blobs stay.

**What was tried.** The blobs that stay are now [only those from before the index](lost-index-kept-later-records.md). They go once the index is put back, or their live records have been deleted or written again.
Removing them sooner would destroy the only originals of live records for one missing object, so that was rejected. A blob has no framing or checksums of its own, so rebuilding the index from it would be a guess.

**Wrong guess.** Putting the index back was said to end it, and no test tried that. The rewrite that had gone around the damage had cleared the mark of unerased records, so no other came until the region's next delete.

**Fix.** A rewrite notes the blob of an unreadable index as it does a block's, and another is due once such a blob can be read. `verify` names the blob, and [`verify --repair-from`](../repair-from-a-backup.md) puts it back.

**Tests.** `a_record_under_a_lost_index_of_originals_is_erased_after_a_repair` failed with the repair alone. `the_records_under_a_lost_index_of_originals_are_erased_once_none_is_live` shows the way out without a backup.

**Cost.** While a blob is lost and a rewrite would be due, each collection reads the indexes of that region's originals.
