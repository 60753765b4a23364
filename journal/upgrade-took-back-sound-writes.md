# An upgrade took back writes that the older release had been right to forget

**How it showed.** An independent tester of the operator's tools upgraded tablets that had never had a fault. One showed deleted and overwritten held captures again once `keep_captures` was raised.
Another had been closed just after a move, and sent thousands of acknowledged captures to the feed again. Reading the code showed that `export --device` had the deleted ones too.

**Cause.** Both come from [seeking writes that were dropped long ago](written-off-long-ago.md). Those are taken back as evicted, since their receipts are gone, and a higher limit revived every evicted write.
And a closed segment that was wholly forgotten counted as one that had been out of reach. But the older release removes those from a queue that a close drops. The cloud then said of each erased capture that it had no trace.

**Fix.** The ledger notes the last write that was taken back without receipts. No higher limit revives an evicted one up to that, and an export leaves out the expired ones unless the cloud has turned out to lack them.
The cloud now says when it can't tell: its mark has passed the write, its log has been erased in part, and no record would be left of it. An expired write is then forgotten again.

**What lost.** Receipts can't say whether that very write's slot is erased, as old ones are merged into later versions. A segment's neighbours can't tell the two histories apart, if the next one has live captures.

**Tests.** `expired_adds_that_an_upgrade_has_taken_back_are_not_searched_under_a_higher_limit`, `expired_adds_in_a_segment_that_was_yet_to_be_removed_are_not_sent_if_the_cloud_may_have_erased_them` and
`an_inquiry_does_not_deny_a_capture_that_may_have_been_erased`.

**Cost.** Held captures that an older release dropped in mid-stream over a week before are now recovered only while their region's log is whole. That takes a fault, and the doubles took none.
