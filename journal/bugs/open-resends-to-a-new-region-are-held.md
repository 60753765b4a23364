# Open: shared captures are held again if the backup's region had no write

**How it shows.** An independent test of [the fix for shared resends](resent-shared-captures-were-held.md) found that it misses a region that the backup had never written, once the operator repeats its `hold`. The captures are in the feed, and can be promoted.

**Cause.** The cloud believes a tablet only if the region has itself shared. No fix was built. In its own log, such a region looks like one that is first made after the restore, with `hold` as its first setting.
Counting both as sharing would widen [the hole that this belief opens](open-false-resend-is-shared.md) to regions that have always held. That is worse than captures which can be promoted.

**Test.** `tests/faults/office/resends_to_a_new_region_are_held.py` is expected to fail.
