# A receipt ended the held capture of another id with the same key

**Found by** the author of [the fix of their order](two-ids-shared-their-order.md).

**How it showed.** The back office deleted or wrote one of a tablet's ids. A held capture of that tablet, whose id had the same 64-bit key, left its searches. Such a pair has to be sought out.

**Cause.** A receipt named its id by the key, and so does the tablet's table of writes.

**Fix.** A `Winner` has the id's 32-bit check, which the tree of timestamps had already, and supersedes only receipts of that id. Before another's write ends an add, the tablet reads the add's id from its log.
If the checks differ, the journal notes the add's own. That add then ignores the other id's receipts, and doesn't hide its record. An add is a conflict if the region has a record of another of the tablet's ids with its key.

**Wrong guess.** Dropping such a receipt on arrival looked enough. But a delete of the other id needs it to settle, and the capture would have hidden the other id's record.

**Tests.** `the_back_offices_delete_ends_no_held_capture_whose_key_only_has_the_same_hash` and `a_held_capture_and_a_record_whose_keys_have_the_same_hash_are_both_found`.

**Cost.** Five bytes for each receipt, and a read of the log for each held capture that another's write ends. A receipt with no check still counts for both ids. Those are 0.4.0's, some of a rollback's or a repair's, and that of a write which is older than the other id's last. So does one for an add that can't be read.
