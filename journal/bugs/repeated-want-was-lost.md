# A repeated want was lost with the power

**Found by** the simulator's seed 9004937, before any release had files.

**How it showed.** `want_files` failed at its sync, but the name was queued and the file was fetched. The app wanted it again, and that call returned. After a power loss the tablet had no file, and didn't want one.

**Cause.** A want of a cached file saved nothing. A download is renamed into the cache with no sync, which is safe only if its name in `wanted` was durable. Here it never had been.

**Fix.** A want that finds any of its files in the cache syncs that folder. Queuing a name only after its sync would not do, as an open queues the names that a killed process left unsynced.

**Test.** `a_want_that_is_repeated_after_a_failure_and_a_download_outlasts_a_power_loss`.

**Cost.** One sync of a folder for each call that names a cached file. It was not timed.
