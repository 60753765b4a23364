# A tablet never backed off from refusals that differ

**Found by** an independent check of the promises. Release 0.3.0 does it too.

**How it showed.** A gateway named each request in its 403, or two URLs answered 401 and 403. The tablet tried 22 times a second, for good.

**Cause.** After two failures a region paused only by the backoff that it shares with those that fail alike. Each new message began a new one.

**Fix.** The region's own pause goes on growing beside the shared one. Refusals count as alike if their status is, so many regions cost no more than one.

**Tests.** `a_lasting_refusal_costs_under_ten_megabytes_a_day_however_many_regions_and_urls`, which counted 9.6 GB without the fix, and `tests/faults/tablet/refusals_that_differ_are_retried_at_once.py`.
