# A backup that was resumed after a restore kept the lost history

**How it showed.** The command succeeded and `verify` said "sound", but the copy lacked a new record and had a deleted one.

**Cause.** A resumed copy compared its last slot of each log with the store's, and took a slot that the store lacked for a match.

**Fix.** That slot must be equal, or collected, and the copy may have no floor that the store lacks. Checkpoints and archives of marks, which are
named after slots that may not have been copied, are always copied again.

**Test.** `an_interrupted_backup_is_not_finished_from_a_store_that_has_gone_back`.

**Cost.** A few more listings for each log.
