# A region that awaited its first write missed the collection's `hold`

**How it showed.** An independent test of the operator's tools: tablets were enrolled ahead of a region's first write, and the store was restored. Days later one tablet's unreviewed capture reached the other.

**Cause.** The restore gave the region's log a slot, and garbage collection padded that. The padding counted as the first write, so the real one set no mode.

**Fix.** Padding, fences and a restore's jumps leave a region new.

**Test.** `a_region_that_waits_for_its_first_write_through_a_restore_gets_the_default_mode`.

**Cost.** None. A checkpoint that a node of 0.3.0 has written after such padding still says that the region isn't new.
