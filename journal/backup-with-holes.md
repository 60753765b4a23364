# A backup succeeded with whole regions missing

**How it showed.** An independent tester of the operator's tools swapped a backup's folder for an empty one for a moment, as when a volume is unmounted. As the source or as the target, `backup` exited 0 with regions missing.

**Cause.** A folder counted as away only once it had had an `identity`, and a backup has none.

**Fix.** A folder with no identity must be the very one that was opened, by its device and inode. A store with an identity is still known by that, as a remount may change its device.
A copy whose mark of an unfinished backup has gone was emptied in place, so it is marked again, and the command fails.

**Tests.** `a_backup_is_away_while_another_folder_has_its_place` and `a_copy_that_is_emptied_on_the_way_is_not_finished`. The tester's script failed before.

**Cost.** One more read at the end of a backup.
