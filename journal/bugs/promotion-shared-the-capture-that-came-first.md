# The manual's job shared a rejected capture if an older one arrived after it

**Found by** an independent test of clients. In 0.3.0 the late capture won, so the job was right there.

**How it showed.** A job rejected a replacement tablet's capture. The lost tablet turned up with an older capture of that key, and the job chose that. `promote` shared the rejected one.

**Cause.** Of an id's captures before the cursor, the one with the highest timestamp was taken, while a job means the last in the feed.

**Fix.** With a cursor, an id is skipped unless its last capture before that is the live one. The search had already passed those captures, so it reads no more.

**Test.** `a_promotion_of_a_lost_tablets_late_capture_does_not_share_its_replacements`, and `tests/faults/clients/promotion_job_shares_a_rejected_capture_that_came_first.py`.
`a_promotion_takes_the_highest_held_add_if_that_beats_the_record_and_every_delete` had expected the old answer. It now expects a skip there, and that answer from the cursor of the highest add's page. The field tests' `has_capture` likewise promotes with the cursor just after the capture that it asks about.

**Cost.** To promote the winner after that, a job needs a cursor from before the late capture, such as that of the winner's own page.
