# The remedy for old codes undid tablets' deletes and corrections

**Found by** an independent test of the manual's procedures.

**How it showed.** The status said to export a region, delete its records and import them again. A capture that a tablet deleted meanwhile came back, and a correction was replaced by the old capture.

**Cause.** The delete and the import are admin writes, which beat all that the cloud has logged.

**Fix.** `cellsync region R --recode` has the cloud encode the region again from its originals, [in slices](../finer-codes-in-slices.md#how-finer-codes-travel). It writes no record. The recipe is gone from the status and the manual.
The status also names a region of 0.4.0, which it knows by a check that had no trial.

**Cost.** One route, one flag and three optional fields of a snapshot. The status can't tell a region of 0.4.0 that 0.5.0 has checked since, but the next check tries that one.

**Tests.** `tests/faults/answers/remedy_for_old_codes_undoes_tablets_writes.py`, `tests/faults/upgrade/status_names_no_region_with_old_codes.py` and `a_recoding_that_is_asked_for_tries_the_region_and_sends_only_finer_codes`.
