# After a restore, a promotion by cursor shares an old tablet's replacement

**How it shows.** It is [the bug of the overtaken capture](promotion-of-an-overtaken-capture.md), for a request that has an id and a cursor but no order. Release 0.4.0 does the same.

**Cause.** The adds that a restore has logged without their whole effect don't count as the last before a cursor. Counting them breaks the promotion of a snapshot's live capture, which is the same request. A promotion by order is right.

**Test.** `tests/faults/operations/promotion_by_cursor_still_shares_the_replacement.py` is expected to fail.
