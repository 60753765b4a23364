# Syncs, bundles and files filled the disk, and captures were refused

**Found by** independent tests of a technician's day, of syncs, of a tablet's limits and of files.

**How it showed.** In seven ways, all in plain use on a tight disk.

| What happened | Cause |
| --- | --- |
| Other tablets' captures left room for 500 of a day's 5,000. | Only a first download left the captures' room. |
| A download that a rollback had called off kept the disk full. | A step in memory never cleared the folder on the disk, and nothing else did. |
| New codes were fetched whole, failed at their commit, and stopped deletes. | A replica with a version needed three copies, and was judged by its count alone. |
| A bundle left 5 MB of 87. | Seeding skipped the checks of a sync. |
| A region was refused beside 800 MB of cached files. | No check counted the cache as free. |
| Photos left room for 12,000 captures with long notes. | The room was reckoned at 1 KiB beside each vector. |
| Thumbnails took every inode. | Nothing counted inodes. |

**Fix.** [One budget](../one-budget-for-the-disk.md) that every writer asks.

**Test.** `crates/field/tests/field/files/small_disks.rs`, which has random histories too, and these in `tests/faults/tablet`: `shared_captures_fill_the_disk_and_own_ones_are_refused.py`, `abandoned_download_keeps_the_disk_full.py`, `new_codes_need_three_copies_and_stop_deletes.py`, `seeding_fills_the_disk_and_captures_are_refused.py`, `cache_of_files_keeps_deletes_from_a_tablet.py`, `files_leave_too_little_room_for_captures.py` and `thumbnails_take_every_inode_and_captures_are_refused.py`.

**Cost.** A growing region stops about 100 MB before the disk is full, and later deletes wait with it. On a tight disk a large pack becomes a comparison, which takes a sample of up to 1,000 records. New vectors for every record need room for the old index, the download and the new index together. A replica's note is a few bytes longer, which 0.5.0 ignores.
