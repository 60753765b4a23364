# A tablet's check for conflicts was refused as too old

**Found by** an independent test, before any release had it.

**Cause.** Two changes were made side by side. One refuses a head without `asks_mode` as a 0.3.0 tablet's, and the other added a request without it. The check stayed due, so every later sync failed.

**Fix.** The one function that sends requests without frames sets that field.

**Test.** `tests/faults/tablet/check_for_conflicts_is_refused_as_too_old.py`.
