# Restoring a newer backup undid that backup's own decisions

**Found by** an independent test of the back office.

**How it showed.** An older backup was restored with `--accept-loss`, and then a newer one after it. A patch, a hold and a reassignment from between the backups were undone.

**Cause.** The lost store was taken to know all that the backup did, which is false after an accepted loss. And a capture that was sent again gave its mode to the backup's earlier copy.

**Fix.** After such a loss the backup's decisions hold, unless the lost store has decided the same thing since. The backup's copy of a capture keeps its mode.

**Tests.** `a_newer_backup_keeps_all_that_nobody_decided_again_after_an_older_was_restored`. An older test expected the reassignment to be undone, and now expects it to hold.

**Cost.** None.
