# The manual's job shared a rejected capture if a late one had been corrected

**Found by** an independent test of [the fix for late captures](promotion-shared-the-capture-that-came-first.md). In 0.3.0 the late capture won, so the job was right there.

**How it showed.** A lost tablet uploaded a capture and its correction after its replacement's capture. A page ended between the two, the job chose the first, and `promote` shared the replacement's.

**Cause.** The search saw only the highest write to an id in each run. That lay past the cursor, so the id seemed to have no late capture.

**Fix.** Each run also reports an id's last add before the cursor, by its place in the feed.

**Test.** `tests/faults/clients/promotion_job_shares_a_rejected_capture_before_a_late_correction.py`.
