# Bytes that changed after their check gave wrong complete answers

**Found by** an independent test of the index and the disk.

**How it showed.** A page of the leaves and one of the field index turned to zeros under a running tablet. Searches missed records, and counts were wrong, with `complete: true`, until the daily check.

**Cause.** A check that had passed held for good, though the system may evict a mapped page and read it again.

**Fix.** A check holds for at most two seconds. Each lapses at moments of its own, so a busy tablet's searches share the work. A shard is still read whole only once. That gives a checksum for each of its columns, and later filters check just the columns that they read.

A check on every search, as a node makes, would hash 40 MB for each hard query of a busy tablet, and still leave the time between check and read. Checking in the background can't protect the search that itself loads the bad page.
What remains is a page that is read, evicted and read again wrongly within those two seconds. A mark has eight bits, so one that is a multiple of 510 s old also holds, for as long.

**Test.** `bytes_that_change_after_their_check_give_no_wrong_answer_seconds_later`, and `tests/faults/index/bits_that_flip_after_their_check_hide_records.py`. `bytes_that_change_just_after_their_check_give_no_wrong_answer` shows what remains, and is expected to fail.

**Cost.** A search after a pause hashes every leaf and column that it reads, which is about 40 MB for a hard query of 2,000,000 records. A busy tablet of that size hashes at most 110 MB of leaves a second.

These are `took_us` of 500,000 synthetic vectors of 256 values, in ms. Development builds from before and after the fix took the same queries in turn, in one run. The machine had four times as much work as cores, so the tails are mostly waits.

| Searches | Before: p50, p90, p99 | After |
| --- | --- | --- |
| 750, at 50 a second | 1.3, 2.6, 11 | 2.0, 8.0, 24 |
| 500 with a filter, at 50 a second | 1.2, 2.5, 11 | 2.7, 11, 23 |
| 20, each after a pause | 1.3, 1.8, 5.8 | 3.2, 7.5, 14 |
