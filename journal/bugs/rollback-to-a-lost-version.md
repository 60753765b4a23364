# A rollback to a version of a lost history gave another version's records

**How it showed.** After a restore, a rollback to a version with 30 records answered 200 and left 20.

**Cause.** A rollback took the last version at or below its number, as published versions can be merged. After a restore that was the backup's.
The restore's own deletes also used the lost numbers again.

**Fix.** A rollback looks its number up in the log, and gets 410 if a restore jumped over it. A restore passes the lost history's versions before it
carries anything over.

**Test.** `no_rollback_leads_to_a_version_of_the_lost_history`.

**Cost.** One bisection of the log for each rollback. Numbers that nodes issued again before the restore was run mean the restored store's versions.
