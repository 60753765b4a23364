# Tablets were enrolled in `north` and `North`

**How it showed.** An independent test enrolled a fleet before its first import, with one crew's region mistyped. That crew's captures made a second region, and missed the first one's review.

**Cause.** A new name was compared only with regions that exist.

**Fix.** It is also compared with the regions that tablets have been given, and with the other new names of its request. Two requests that race can still both pass. Their captures are then held by default, and `cellsync status` shows both regions.

**Tests.** `tests/faults/writes/regions_in_two_cases_share_a_capture.py`, and `a_region_that_only_tablets_have_so_far_cannot_be_spelt_in_another_case`.

**Cost.** A request that names a new region passes once over the tablets.
