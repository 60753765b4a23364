# The manual's promotion job shared a capture that it had rejected

**How it showed.** A tablet corrected a capture by deleting it and adding its key again. The job chose the first, and every tablet got the second.

**Cause.** `promote` names an id, and takes whichever capture has it by then.

**Fix.** `promote` takes the cursor that the feed was read up to, and skips later captures. The manual's job passes it, and judges only the last
capture of each id on a page. A job that passes no cursor works as before.

**Test.** `a_promotion_skips_a_capture_that_has_replaced_the_one_read_from_the_feed`.

**Cost.** A new optional field, which nodes of earlier releases refuse.
