# A failed sync of the folder above a tablet's was ignored

**Found by** an independent test of the index and the disk.

**How it showed.** Each `fsync` of the folder that holds a new tablet's folder failed with `EIO`, and adds were called saved. A power loss could have taken the whole folder.

**Cause.** Every error was excused there, since a sandbox may hide that folder. `RealDisk::create_dir_all` did the same.

**Fix.** Both excuse only a folder that is closed to the user, hidden, or on a file system that has no syncs. The next open tries again.

**Test.** `a_new_folder_takes_no_add_until_its_own_name_is_synced_unless_a_sandbox_forbids_that`, and `tests/faults/index/failed_sync_of_the_parent_folder_is_ignored.py`.

**Cost.** None.
