# A destroyed write counted as out of reach again

**How it showed.** In the simulator, a sync failed for a write that a flipped bit had destroyed long before. In another seed, answers were
incomplete for good after a flipped bit and a power loss.

**Cause.** Upkeep removes the remains of a destroyed write, and an open that finds no remains takes the write for one in a missing file.
That happened when a kill followed the removal of its segment, and when compaction was the first to meet the damage and the write was the
segment's last. Compaction didn't report the damage either.

**Fix.** A write that was found destroyed never counts as unreadable again. Compaction notes and reports what it finds destroyed, and saves
the ledger before it replaces the segment.

**Test.** `a_destroyed_write_is_not_pending_again_once_its_segment_is_removed` and
`a_destroyed_write_that_compaction_leaves_out_at_the_end_is_not_awaited`.

**Cost.** One save of the ledger for a compaction that meets damage.
