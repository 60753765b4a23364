# Bytes that changed after their check gave wrong complete answers

**Found by** an independent test of the index and the disk.

**How it showed.** A page of the leaves and one of the field index turned to zeros under a running tablet. Searches missed records, and counts were wrong, with `complete: true`, until the daily check.

**Cause.** A check that had passed held for good, though the system may evict a mapped page and read it again.

**Fix.** Every search checks the leaves, branches and filter columns that it reads. It checks leaves and branches after reading them, so a page that goes bad meanwhile is caught too.
A shard is still read whole only once. That gives a checksum for each of its columns, which a filter checks just before it reads one. So a column's page would have to leave memory and come back wrong within one search.

**Test.** `bytes_that_change_after_their_check_give_no_wrong_answer_seconds_later`, `bytes_that_change_just_after_their_check_give_no_wrong_answer`, and `tests/faults/index/bits_that_flip_after_their_check_hide_records.py`.

**Cost.** `search_bench` ran three times in turn for each commit, on four cores of an idle EPYC VM. It had 300 queries with no pause, each of which scanned all of 2M synthetic vectors of 384 values. Recall was 0.989 for both.

| Checks | p50, ms | p99, ms |
| --- | ---: | ---: |
| Hold for two seconds (69dfec17) | 4.1 to 4.4 | 4.8 to 5.3 |
| On every search (5e43c4c2) | 6.2 to 6.7 | 8.2 to 9.6 |

It wasn't measured on ARM, with a filter, or during a shift change. A search after a pause paid for these checks already.

**The first fix** let a check hold for two seconds, to spare a busy tablet that cost. Bytes that went bad within those still gave wrong answers.

These are `took_us` of 500,000 synthetic vectors of 256 values, in ms. Development builds from before and after that fix took the same queries in turn, in one run. The machine had four times as much work as cores, so the tails are mostly waits.

| Searches | Before: p50, p90, p99 | After |
| --- | --- | --- |
| 750, at 50 a second | 1.3, 2.6, 11 | 2.0, 8.0, 24 |
| 500 with a filter, at 50 a second | 1.2, 2.5, 11 | 2.7, 11, 23 |
| 20, each after a pause | 1.3, 1.8, 5.8 | 3.2, 7.5, 14 |
