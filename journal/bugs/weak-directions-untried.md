# Weak directions went untried in replaced records, and if they were very weak

**Found by** independent tests of recall.

**How it showed.** Queries along such directions got a recall of 0.92 once upserts had replaced a region's records. They got 0.60 in a new region where the directions were 300 times weaker than the rest, and 0.16 at 1,000 times.

**Cause.** The trial ran only when a region had doubled. It took any direction that was over 256 times weaker for empty, and 48 empty ones hid all the weak ones.

**Fix.** The trial runs whenever a sixteenth of the region has been written or deleted. It also tries the newer half of the records alone, since the last few of the old kind would hide the rest until after the last trial.
The covariance is summed in float64, a direction is empty only at 32,768 times, and the iteration damps empty ones. Up to four that are all but empty are still passed over, as real models have those.

**Cost.** Each check scores three times as many queries, and finds weak directions twice. Records with five or more very weak directions pay a bit for each doubling of the weakness, even if those hold only the rounding of float16.

**Tests.** `tests/faults/answers/replaced_records_lose_recall_along_weak_directions.py`, `directions_that_the_trial_takes_for_empty_lose_recall.py` beside it, `empty_directions_are_not_weak_and_hide_no_weak_ones`, and the publisher's two tests `weak_directions_get_their_bits_…`.
