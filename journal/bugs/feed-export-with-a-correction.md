# An export of a feed with a corrected capture couldn't be imported

**Found by** an independent test of clients. Release 0.3.0 does the same.

**How it showed.** `import` refused the file, since an id came twice.

**Cause.** The feed lists every add, and a correction adds its id again.

**Fix.** Among rows from the feed, an id's last one is imported, and a note counts the others. If their times run backwards, the file has been reordered, and it is refused. Any other id that comes twice is refused as before.

**Test.** `an_export_of_the_feed_imports_with_each_captures_last_correction`, and `tests/faults/clients/feed_export_with_a_correction_cannot_be_imported.py`.

**Cost.** Up to 200 bytes of memory for each id of such a file. The feed says only when each capture arrived, so one that a replaced tablet delivered late counts as the last, though it lost in its region.
