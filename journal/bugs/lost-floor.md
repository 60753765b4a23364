# A lost newest floor stops the feed, promotions and backups

**Found by** an independent test of operations.

**How it shows.** A log loses its newest floor. Its feed and promotions get 500, `verify` names a slot that was collected, and a backup's update is refused. Copying the floor from a backup mends all three.

**Cause.** Readers fall back to the floor before, and look for slots that were collected.

**What was tried.** The update's refusal now names the floor to put back, which `an_update_names_the_lost_floor_that_its_backup_can_put_back` checks. Taking the first stored slot for the floor, as is done for a damaged one, was rejected.
A store that has lost a log's first slots looks just the same, and their captures would then leave the feed unreported. Telling the two apart needs a second record of each floor.

**Outcome.** The log stops, and [`verify --repair-from`](../repair-from-a-backup.md) mends it from the floor's copy, or from any backup that has the floor.

**Test.** `tests/faults/operations/lost_floor_stops_the_feed_and_backups.py` required that nothing stop. It now requires that the stop is loud and the repair whole.
