# An upgrade took back writes that the older release had been right to forget

**How it showed.** An independent tester of the operator's tools upgraded tablets that had never had a fault. One showed deleted and overwritten held captures again once `keep_captures` was raised.
Another had been closed just after a move, and sent thousands of acknowledged captures to the feed again. Reading the code showed that `export --device` had the deleted ones too.

**Cause.** Both come from [seeking writes that were dropped long ago](written-off-long-ago.md). Those are taken back as evicted, since their receipts are gone, and a higher limit revived every evicted write.
And a closed segment that was wholly forgotten counted as one that had been out of reach. But the older release removes those from a queue that a close drops. The cloud then said of each erased capture that it had no trace.

**Fix.** The ledger notes the last write that was taken back without receipts. No higher limit revives an evicted one up to that, and an export leaves out the expired ones unless the cloud has turned out to lack them.
The cloud also said when it couldn't tell: its mark has passed the write, its log has been erased in part, and no record would be left of it. An expired write was then forgotten again, which lost captures and has been undone (see below).

**What lost.** Receipts can't say whether that very write's slot is erased, as old ones are merged into later versions. A segment's neighbours can't tell the two histories apart, if the next one has live captures.

**Tests.** `expired_adds_that_an_upgrade_has_taken_back_are_not_searched_under_a_higher_limit`, `expired_adds_in_a_segment_that_was_yet_to_be_removed_are_not_sent_if_the_cloud_may_have_erased_them` and
`an_inquiry_does_not_deny_a_capture_that_may_have_been_erased`.

## The fix lost captures

**How it showed.** An independent tester of the fixes had c35b7ec write off a whole log file of 1,100 unsent held captures, in a region old enough to have erased the start of its log, and upgraded 12 days later.
The feed never got them, and nothing was pending. `export --device` left them out too, in any region.

**Cause.** The cloud's "may have been erased" holds for every passed write of such a region, and the tablet took it for "has arrived". The export took an add that was yet to be asked about for an expired one.

**Fix.** Where the tablet can't tell, it sends: that answer is gone from the protocol, and the cloud again says that it has no trace. An export has every add that is still to be asked about. The fix for searches stays, as does that for exports of a partly forgotten segment.

**What lost.** Keeping the answer, and sending those adds to the feed alone, was built and run. It recovered the 1,100, but takes store format 3, so a sound tablet's sync failed with 7,000 adds pending.
These ways to tell the two histories apart were reasoned through, and not built, for lack of time.

- Whether other files are still unforgotten. The tester's file was the oldest and had live ones after it, as a sound tablet's has after an eviction. And a move forgets all files, also on a tablet that had written one off.
- The older release's report of lost writes. It is dropped after 7 days, just as the writes start to pass for expired.
- The cloud's dates. It may know when the mark passed a write, but not whether the write was in an erased slot before that.

**Tests.** `an_inquiry_asks_for_a_passed_capture_though_the_start_of_the_log_is_erased`, which replaces the inquiry's test above, and `adds_of_a_dropped_segment_are_exported_until_the_cloud_says_that_it_has_them`.
`expired_adds_in_a_segment_that_was_yet_to_be_removed_are_not_sent_if_the_cloud_may_have_erased_them` is now expected to fail.

**Cost.** The doubles are back: a sound tablet that was closed before it had removed a forgotten file sends that file's erased held captures to the feed again. Until the cloud has answered, an export has that file's captures, even those that the back office deleted.
