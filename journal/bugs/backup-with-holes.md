# A backup succeeded with whole regions missing

**How it showed.** An independent tester of the operator's tools swapped a backup's folder for an empty one for a moment, as when a volume is unmounted. As the source or as the target, `backup` exited 0 with regions missing.

**Cause.** A folder counted as away only once it had had an `identity`, and a backup has none.

**Fix.** A folder with no identity must be the very one that was opened, by its device and inode. A store with an identity is still known by that, as a remount may change its device.
A copy whose mark of an unfinished backup has gone was emptied in place, so it is marked again, and the command fails.

**Tests.** `a_backup_is_away_while_another_folder_has_its_place` and `a_copy_that_is_emptied_on_the_way_is_not_finished`. The tester's script failed before.

**Cost.** One more read at the end of a backup.

## Two more ways

An independent tester of the operator's tools then found a backup that exited 0 without 50 confirmed captures, and one with 1 of 66 blobs.

- **A file whose metadata gave `EIO`.** The library's listing of a folder drops such a file, as if it had been deleted. The folder store now lists by itself, and fails with the file's name.
  Folders whose objects nodes can do without, such as heartbeats and checkpoints, still skip it: otherwise one bad inode would stop every node.
- **A bucket that was away for a second.** Each 404 passed for an object that had been collected. `NoSuchBucket` is now an error for every caller, and a backup takes a missing object for collected only once a second listing lacks it too.

**Tests.** `a_file_that_gives_an_error_fails_a_listing_unless_nodes_can_do_without_it` and `a_backup_takes_no_object_for_collected_while_its_store_is_away`. The tester's scripts failed before.

**Cost.** One more listing of a folder in which something was collected during the copy. A bad inode among a log's slots now fails its collection, with an error that names it.
