# The time of the last sync could be days too late

**Found by** an independent test of an app's syncs.

**How it showed.** A tablet slept for three days during a download. It then said that it had been in step just now, and still found a record that was deleted three days before.

**Cause.** The time was taken at the end of the download.

**Fix.** It is the time of the poll that named that version as the newest: when it was sent, plus the time for which the cloud held it.

**Test.** `the_time_of_the_last_sync_is_before_any_write_that_the_tablet_lacks`, and `tests/faults/apps/last_sync_time_is_days_too_late_after_a_sleep.py`.

**Cost.** None.
