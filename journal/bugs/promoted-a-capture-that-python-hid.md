# Python's `Cloud` promoted a replacement that it had never shown

**How it showed.** An independent tester of the clients took `next(cloud.captures(...))` and promoted its ids. A correction that came later in the feed was shared, though the job had seen only the first capture. There was one reader and no fault.

**Cause.** The client ends a page before an id's second capture. It did so by reading a full page, dropping it and asking for a shorter one. The dropped read counted as having handed the replacement out.

**Fix.** With the header `cellsync-distinct-ids` the node ends the page there, and notes only that much as read. The client still shortens the pages of older nodes, which ignore the header.

Remembering the dropped ids in the client was considered. It would skip captures that a job has rightly learnt of in another way.

**Test.** `test_a_replacement_beyond_the_only_page_that_was_read_is_not_promoted`, which fails without the fix.

**Cost.** For such a page the node notes the read after it, not beside it, which adds the time of about two requests to the store.
