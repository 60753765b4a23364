# A receipt ends the held capture of another id with the same key

**Found by** the author of [the fix of their order](two-ids-shared-their-order.md).

**How it shows.** The back office deletes or writes one of a tablet's ids. A held capture of that tablet, whose id has the same 64-bit key, leaves its searches. It stays in the feed. Such a pair has to be sought out.

**Cause.** A receipt names its id by the key, and so does the tablet's table of writes.

**What was tried.** The tree of timestamps now tells the two apart, and a receipt could carry the same check. But the tablet has nothing to compare that with unless it reads each capture from its log while it applies receipts,
or its table gains a column. The publisher's rules for superseded receipts and for rollbacks go by the key too. Neither was built. Three ids with one key also still share part of their order.

**Test,** expected to fail: `the_back_offices_delete_ends_no_held_capture_whose_key_only_has_the_same_hash`.
