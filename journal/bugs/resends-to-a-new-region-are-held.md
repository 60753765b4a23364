# Shared captures were held again only if the backup's region had no write

**How it showed.** An independent test of [the fix for shared resends](resent-shared-captures-were-held.md) found that it missed a region that the backup had never written, once the operator repeated its `hold`.

**Cause.** The cloud believed a tablet only if the region had itself shared. In its own log, such a region looks like one that is first made after the restore, with `hold` as its first setting.

**Fix.** This is now the rule for every region that holds, since [the cloud can't check a tablet's word](false-resend-is-shared.md).

**Test.** `tests/faults/office/resends_to_a_new_region_are_held.py` requires that the captures are in the feed, and that a promotion shares them.

**Cost.** The operator has to promote them.
