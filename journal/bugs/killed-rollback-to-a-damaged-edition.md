# One damaged edition and a kill during a rollback stopped a region

**Found by** an independent test of the fix for lost editions, which caused it. The build before it goes on. Release 0.3.0 stops too.

**How it shows.** An old edition is damaged while a node runs. A rollback to its version is logged, and the node is killed before it publishes. Every read, sync and admin write of the region then gets 500, and `restore --accept-loss` fails for the whole store. The rollback was never confirmed, and no edition that could have made it is harmed. Only a backup's copy of the edition mends it.

**Cause.** The last check of `check_may_skip` assumes that the target's edition could be read when the rollback was logged. But `check_rollback` reads it from the node's memory, through `Log::read` and the cache of `snapshot_at`.

**Fix.** That guess is gone. [The log now shows](lost-edition-undoes-a-rollback.md) that the rollback was never confirmed, so it is skipped. Reading the edition from the store first would only have narrowed the window.

**Test.** `tests/faults/operations/kill_in_a_rollback_to_a_damaged_edition_stops_the_region.py`.

**Cost.** None beyond the note.
