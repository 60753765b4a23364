# After a restore, a promotion by cursor shared an old tablet's replacement

**How it showed.** It is [the bug of the overtaken capture](promotion-of-an-overtaken-capture.md), for a request that has an id and a cursor but no order. Release 0.4.0 does the same.

**Cause.** The adds that a restore has logged without their whole effect didn't count as the last before a cursor.

**Fix.** They count, as every other capture in the feed does, so the id is skipped. A job that meant the live capture sends the same request, and is told of the skip. It can name that capture by its order, or by the cursor just after it. Sharing the wrong one can't be undone.

**Test.** `tests/faults/operations/promotion_by_cursor_still_shares_the_replacement.py`.

**Cost.** A promotion also reads such adds, of which only a restore logs any.
