# One damaged edition and a kill during a rollback stop a region

**Found by** an independent test of the fix for lost editions, which caused it. The build before it goes on. Release 0.3.0 stops too.

**How it shows.** An old edition is damaged while a node runs. A rollback to its version is logged, and the node is killed before it publishes. Every read, sync and admin write of the region then gets 500, and `restore --accept-loss` fails for the whole store. The rollback was never confirmed, and no edition that could have made it is harmed. Only a backup's copy of the edition mends it.

**Cause.** The last check of `check_may_skip` assumes that the target's edition could be read when the rollback was logged. But `check_rollback` reads it from the node's memory, through `Log::read` and the cache of `snapshot_at`.

**A possible fix.** `check_rollback` reads the edition from the store before the rollback is logged, as `Log::is_unreadable` does, and refuses if neither it nor its stand-in is sound.

**Test.** `tests/faults/operations/kill_in_a_rollback_to_a_damaged_edition_stops_the_region.py` is expected to fail. No fix was tried. The change that caused it stays, as it ended a silent loss.
