# A disk with no free inodes kept the cloud's deletes out

**How it showed.** An independent tester of the tablet used up the inodes of an ext4 volume that had blocks to spare. Every sync then failed with 507, also after a restart, and a deleted record stayed searchable.

**Cause.** The reserves hold only blocks. A download makes a folder and a few files, and shrinking a reserve frees no inode.

**Fix.** A device keeps 16 empty folders in `reserve-names`. When the disk refuses a new name although it has room, the device gives them up one at a time, and upkeep takes them back.
Like the reserve, they also serve the inserts before a delete, and so can run out.

**What failed.** "Has room" first meant 256 KB. A tester of the fix filled the blocks too, and the reserve gives up less than that. It is now 8 KB.

Taking them back also made the device's own folder again while that was renamed away, so it couldn't be renamed back. A replay of an earlier failing input found that. None are now taken unless that folder is there.

**Tests.** `deletes_arrive_on_a_disk_that_has_no_free_inodes` and `a_folder_that_is_away_is_not_made_again`.

**Cost.** 17 inodes, and 68 KB on ext4. Earlier releases ignore the folder.
