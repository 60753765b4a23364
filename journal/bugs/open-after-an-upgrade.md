# Three bugs of older tablets that are still open

**Found by** a review of what had left the known issues without a fix. The options below were weighed on paper, and none was built.

## An upgrade may double a capture, or never send it

0.1.0 and c35b7ec forgot the adds that an open couldn't read, in the same way as those that had expired. Their uploads then moved the stream's mark past them.
So neither the ledger nor the mark says whether such an add arrived. The conversion sends those of the last week, which may double one, and takes older ones for expired, which may lose one.

0.2.0 asked the cloud about each by its id, and that could be brought back. It would mend the adds that the feed still has, but not older ones: 0.2.0's own tests of those were expected to fail.

**Tests,** expected to fail: `adds_that_had_arrived_unconfirmed_when_an_open_dropped_them_are_not_sent_again` and `adds_that_an_open_dropped_in_the_middle_of_a_stream_long_ago_are_sent`.
A retry with two missing segments [may be doubled too](../converting-a-folder.md#what-is-left), and no test shows that.

## A tablet of 0.2.0 gets no more deletes once its unread receipts are lost

It takes a lost blob, and a tablet that has been away for longer than the log's retention.

| Option | Why not |
| --- | --- |
| Serve it versions without those receipts | It goes on searching its own copies of captures that were deleted. |
| Tell it that all its earlier captures have ended | Its held captures leave its searches, which still say that they are complete. |
| Make the receipts from the tree of timestamps | That has no order of a held capture and a delete in format 1. |

**Test,** expected to fail: `a_tablet_whose_receipts_are_gone_from_the_log_too_goes_on_getting_deletes`.
