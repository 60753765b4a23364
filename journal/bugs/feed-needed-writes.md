# Reading the feed failed while the store refused writes

**How it showed.** An independent test got 503 for an export of the feed, from a bucket that took no writes.

**Cause.** Each page is noted in the store, for [nodes of 0.3.0](promotion-without-a-cursor.md), and a failed note failed the page.

**Fix.** If the feed has any note, the page is served regardless. With too low a count, such a node only skips more of a promotion.
A feed's very first page still answers 503: with no note at all, that node would share a correction that nobody has reviewed.

**Test.** `a_feed_that_has_had_a_reader_is_read_while_the_store_refuses_writes`.

**Cost.** None.
