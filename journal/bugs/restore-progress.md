# A restore recorded its progress too soon, and not at all

**How it showed.** The simulator found both. A running node collected a lost rollback's version just before the rollback was logged. The restore said so, but a second run
succeeded with the rollback left out. And a lost store that had nothing new was carried over a second time, once an older backup had been restored.

**Cause.** The commit with the rollback also recorded it as done. A restore with nothing to carry recorded nothing.

**Fix.** A rollback is recorded as done only once it is published and checked. A run that is killed in between makes it twice, to the same effect. The end of
the lost log is always recorded.

**Tests.** `a_rollback_whose_version_is_collected_during_a_restore_is_never_dropped_in_silence`, `a_lost_store_that_had_nothing_new_is_known_after_an_older_backup_is_restored`.

A third came from reading the code. If the old store goes on after a restore, and rolls back a delete that was carried over, a second restore left the record deleted.
It now refuses, and asks for a new copy of the backup (`a_lost_store_that_went_on_to_undo_what_was_carried_over_is_refused`).

**Cost.** One more slot for each such rollback or region.
