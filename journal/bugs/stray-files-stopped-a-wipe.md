# A stray file stopped every wipe, or every download

**How it showed.** With a `Thumbs.db` in `index/`, a wipe never ended, and left the confirmed captures on the disk. With one among the staged downloads, every later step failed.

**Cause.** Both took each name that they didn't know for a folder, and removing a file as a folder fails. The wipe's loop came with [the fix for forgotten regions](wipe-left-records.md).
The simulated disk doesn't refuse that call, so no test saw it.

**Fix.** One function removes whatever has a name, and both use it.

**Test.** `a_stray_file_among_the_indexes_stops_neither_a_sync_nor_a_wipe`, on a real disk.

**Cost.** None.
