# A long sync didn't count as the last sync

**How it showed.** An independent tester of the core synced 100,000 records by hand. The call succeeded, and `last_sync_ms` stayed null.

**Cause.** Only a poll's own turn noted that a region was in step. A step of several parts ends in a later turn, and the sync then needs no further poll.

**Fix.** A sync notes it whenever a region has reached the head that it heard of.

**Test.** `a_sync_that_takes_several_turns_counts_as_the_last_sync` failed before.

**Cost.** None.
