# The manual's promotion job shared a capture that it had rejected

**How it showed.** A tablet corrected a capture by deleting it and adding its key again. The job chose the first, and every tablet got the second.

**Cause.** `promote` names an id, and takes whichever capture has it by then.

**Fix.** `promote` takes the cursor that the feed was read up to, and skips later captures. The manual's job passes it, and judges only the last
capture of each id on a page.

That left a job from the earlier manual, which passes no cursor, as wrong as before. Python's `Cloud` now makes it right unchanged: `captures` ends a
page before an id's second capture, and `promote` passes the cursor of the page that the loop is at, if all its ids are on that page.

**Why the cloud can't do it alone.** A page with a chosen capture and its rejected successor leads to the very same request as the reverse. These were weighed on paper.

| Option | Verdict |
| --- | --- |
| Promote only what the feed has handed out | Both captures are on one page, so both were. Every read would also have to write to the store. |
| Skip an id that has had two captures | It drops a correction that the job did choose, and the job then acknowledges it. |
| Refuse such an id | The job stops at that page for good, and so does the app guide's way to correct a promoted capture. |
| End the feed's pages before a repeat, and skip an id whose earlier capture is not acknowledged | It is exact for that job. But readers that share a feed by `skip` count on full pages, and a caller who never acknowledges could promote no correction. |

**Tests.** `a_promotion_skips_a_capture_that_has_replaced_the_one_read_from_the_feed`, and Python's `test_a_job_that_passes_no_cursor_promotes_just_the_captures_that_it_chose`.
Other callers that pass no cursor still get the newest capture: `a_promotion_without_a_cursor_skips_a_capture_that_has_replaced_the_one_read` is expected to fail.

**Cost.** A new optional field, which nodes of earlier releases refuse. Python then asks again without it. It reads a page twice if that has an id twice.
