# Pages skipped a second region's record under the tablet's name

**How it showed.** An independent test of queries: one search had 42 records, and its pages 41.

**Cause.** A cursor knew an own id without its region, since a capture can move.

**Fix.** The region decides only the last 20 bits of its hash, and a capture counts as moved only if the region in which it was shown is no longer searched. Older cursors work as before.

**Test.** `pages_give_both_records_of_an_own_id_that_two_regions_have`.

**Cost.** None. The first fix kept two hashes, and an independent test of it found cursors refused before their limit.
