# The manual's promotion job shared a capture that it had rejected

**How it showed.** A tablet corrected a capture by deleting it and adding its key again. The job chose the first, and every tablet got the second.

**Cause.** `promote` names an id, and takes whichever capture has it by then.

**Fix.** `promote` takes the cursor that the feed was read up to, and skips later captures. The manual's job passes it, and judges only the last
capture of each id on a page.

That left every caller that passes no cursor as wrong as before. Python's `Cloud` then passed the cursor of the page that a loop was at. An independent tester of the clients
showed that two threads mixed those pages up, so they are now kept for each thread. Its `captures` also ends a page before an id's second capture.

The node now decides (`region/replaced.rs`). With no cursor, it takes an id's newest capture only if no earlier one can be meant: the newest has been handed out and is not acknowledged, and each earlier one
is acknowledged, or is named again in the request. Acknowledgements alone were not enough, as a caller may acknowledge a page and promote from it later. So the feed notes how far it has been read.
A feed that nobody has ever read leaves no doubt. A capture that arrives during the call is never taken.

**The first form of that regressed.** It skipped every id in doubt, and Python's cursor was removed. A second tester showed that the released job then acknowledged a correction that it had chosen and never got. It also shared a rejected one
when it was run again from an older cursor. Now only a capture that nobody has read is skipped, doubt gets 409, a page that goes back is noted, and Python passes its cursor again. In an earlier format, where old nodes note no reads,
a capture counts as read.

**What the cloud can't know.** A page with a chosen capture and its rejected successor leads to the very same request as the reverse. These were weighed on paper.

| Option | Verdict |
| --- | --- |
| Promote only what the feed has handed out | Both captures are on one page, so both were. Every read would also have to write to the store. |
| Skip an id that has had two captures | It drops a correction that the job did choose, and the job then acknowledges it. |
| Refuse such an id | The job stops at that page for good, and so does the app guide's way to correct a promoted capture. |
| End the feed's pages before a repeat, and skip an id whose earlier capture is not acknowledged | It is exact for that job. But readers that share a feed by `skip` count on full pages, and a caller who never acknowledges could promote no correction. |

So that case is refused, and such a job stops until it passes a cursor: `a_job_without_a_cursor_promotes_a_correction_whose_rejected_capture_is_on_its_page` is expected to fail. Counting a promoted capture as dealt with was rejected too: a job that is run again would share its rejected successor.
A caller that acknowledges first, reads the successor, and only then promotes the old capture with no cursor sends the very requests of a job that chose the successor.

**Tests.** The last nine in `node/promotions.rs`, of which `a_promotion_without_a_cursor_skips_a_capture_that_has_replaced_the_one_read` was seen to fail before. Python's
`test_a_job_that_passes_no_cursor_promotes_just_the_captures_that_it_chose`.

**Cost.** A new optional field, which nodes of earlier releases refuse. A job that never acknowledges needs a cursor to promote a correction. A page of the feed takes up to five more small calls of the store,
beside its reads, and one that reaches new captures gets 503 while the store takes no writes. A promotion with no cursor searches the index twice. Python reads a page twice if that has an id twice.

**A third tester** found that a job which had gone back one page got 409 for good, as the note didn't say how far. It now does: `a_job_that_goes_back_a_page_promotes_a_correction_of_a_capture_before_that`.
A job that goes back and also reads its pages ahead can still share a replacement. Keeping the note until the next acknowledgement would refuse it, but one curious reader would then stop a sound job for good.
That was weighed on paper, and `a_job_that_goes_back_and_reads_ahead_shares_no_replacement_without_a_cursor` is expected to fail.

**The 409 was then undone.** The promise check's job follows the released manual, and about half of its calls were refused, each with all of its ids. That was worse than the old bug. A second reader of the tests had also shown that
another reader's page could turn a refusal into a share. So the node now only skips a replacement that nobody has read, takes any other, and keeps no note of going back. A promotion searches twice only for an unread capture.
What is left is `a_job_without_a_cursor_shares_no_replacement_that_has_been_read`, which is expected to fail. No rule can close it, since a job that chose the replacement sends the same requests.

A tester of that change found that a listing of `read/` on a folder can miss both the note that another reader removes and the one that it adds. A correction that has been read is then skipped. See [listing-missed-both-names.md](listing-missed-both-names.md).
