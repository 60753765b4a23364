# A restore refused a lost rollback whose version was by then over seven days old

**How it showed.** The backup had the version, but the restore was refused, and with `--accept-loss` the rollback was undone.

**Cause.** The restore made the same check as a new rollback, which includes the seven days.

**Fix.** It checks only that the store has what the rollback reads.

**Test.** `a_lost_rollback_is_carried_over_however_old_its_version_is_by_now`.

**Cost.** None.
