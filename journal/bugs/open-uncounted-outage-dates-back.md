# An outage that the store didn't count dates a correction back

**Found by** [the promise checker](../../tests/faultcheck/README.md), in one of ten runs of lives. [The fix for a store that began under a fast calendar](store-began-under-a-fast-calendar.md) caused it, and release 0.3.0 gets it right.

**How it shows.** A replacement's correction loses to the capture that it corrects, and is counted as overruled. The store's time must be far ahead, and must have missed an outage between the correction and its sync that is longer than the time between the two writes.

**Cause.** Such a tablet dates an open by the store's time, less its own running time since. Its clock has counted the outage, and the store's has not.

**What was tried.** Nothing was built. The fix stays, since the bug that it mends takes one fault fewer. A folder that has never synced could pass the highest logged time, as it did before.

**Test.** `tests/faults/tablet/uncounted_outage_dates_a_correction_back.py` is expected to fail.
