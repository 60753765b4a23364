# A device's two ids with one key shared their order of writes

**Found by** the author of the fix of [colliding hashes](colliding-hashes.md).

**How it showed.** A shared add lost to a later write of another id of that tablet, if the two had the same 64-bit key. On the tablet, a delete of one ended the capture of the other.

**Cause.** The tree of timestamps and the tablet's table of writes know an id by its key alone.

**Fix.** An entry of the tree also has 32 bits of a strong hash of its winner's id, and the highest timestamp of any other id. That is exact for two ids. A tablet refuses to delete an id while it has a capture of the other, as it already refused the add.

**Tests.** `a_devices_two_ids_with_one_key_are_ordered_apart`, `each_of_two_ids_with_one_key_follows_its_own_latest_write` and `a_delete_ends_no_capture_whose_key_only_has_the_same_hash`.

**Cost.** Five bytes for each entry. One that 0.3.0 has written counts for both ids. [Receipts](receipts-of-two-ids-with-one-key.md) got the check later.
