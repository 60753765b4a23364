# A sync succeeded though its check for conflicts had failed

**Found by** an independent check of clients' records.

**How it showed.** The bucket answered 500 for a second, just after a found tablet's upload. Its sync ended with nothing pending and no error, and no list had the conflict.

**Cause.** The node turned any error, and a search of over 10 s, into no answer. The tablet put the check off until its next sync.

**Fix.** The node answers 503, and the sync tries again, each time with half as many keys. New writes don't wait for that.

**Tests.** `sync_ends_with_its_conflict_unlisted.py`, and `a_check_that_keeps_failing_fails_the_sync_and_holds_up_no_new_write`.

**Cost.** A sync that owes a check now fails while the store does, though its writes are confirmed.
