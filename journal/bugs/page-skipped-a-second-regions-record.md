# Pages skipped a second region's record under the tablet's name

**How it showed.** An independent test of queries: one search had 42 records, and its pages 41.

**Cause.** A cursor knew an own id without its region, since a capture can move.

**Fix.** It has both forms, and a capture counts as moved only if the region in which it was shown is no longer searched. Older cursors work as before.

**Test.** `pages_give_both_records_of_an_own_id_that_two_regions_have`.

**Cost.** Eight more bytes in a cursor for each own capture.
