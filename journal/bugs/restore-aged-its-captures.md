# Captures that a restore had carried over expired at once

**How it showed.** An independent test of the operator's tools: an old backup was restored, and the carried captures left the feed at the next collection.

**Cause.** They were logged at the backup's time. A grafted slot then moved the store's time on by the backup's age.

**Fix.** A restore takes the lost store's time before it logs anything.

**Test.** `captures_that_are_carried_into_an_old_backup_get_their_whole_retention`.

**Cost.** None.
