# A restore undid writes that only its copy had

**Found by** an independent test of restores.

**How it showed.** A lost store that was behind the backup undid the backup's assignments and settings. A snapshot that had served, and was then copied with `backup`, lost its own deletes and upserts.

**Cause.** The mark of a copy was believed: whatever only the copy had counted as a history that was replaced.

**Fix.** That holds only if the lost logs have a restore after the fork. Otherwise one of the two stores went back, and the logs can't say which, so the restore stops and names both ways on. With `--accept-loss` the copy's writes count as the later ones.

**Tests.** `a_lost_store_that_is_behind_the_backup_undoes_none_of_its_decisions`, `a_copy_of_a_snapshot_keeps_the_writes_that_the_snapshot_confirmed`.

**Cost.** In that case the lost logs are read twice.
