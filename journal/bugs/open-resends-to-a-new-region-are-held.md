# Open: shared captures are held again if the backup's region had no write

**How it shows.** An independent test of [the fix for shared resends](resent-shared-captures-were-held.md) found that it misses a region that the backup had never written, once the operator repeats its `hold`. The captures are in the feed, and can be promoted.

**Cause.** The cloud believes a tablet only if the region has itself shared. No fix was tried, as counting a new region as sharing would let a token share in one that has always held.

**Test.** `tests/faults/office/resends_to_a_new_region_are_held.py` is expected to fail.
