# An export of a feed with a corrected capture couldn't be imported

**Found by** an independent test of clients.

**How it showed.** A tablet deleted a capture and added its key again, so the feed had that id twice, and `import` refused the file.

**Cause.** No id may come twice in an import, and the file didn't say which row won.

**What was tried.** Importing each id's last row, unless their times ran backwards. That [imported the wrong row](reordered-feed-lost-its-corrections.md) of a sorted file, so it was undone.
It also refused an untouched export, since each `time` is by the clock of the node that took the capture. And a lost tablet's late capture counted as the last, though it had lost in its region.

**Fix.** The export has each capture's `order`. The reading that checks the file notes each id's highest, and the later ones pass over the other rows. Two rows with one id and one `order` must be alike.

**Test.** `each_ids_capture_with_the_highest_order_is_imported_however_the_rows_are_sorted`, `an_export_of_the_feed_imports_with_each_captures_last_correction`, and `tests/faults/clients/feed_export_with_a_correction_cannot_be_imported.py` and `untouched_feed_export_is_refused_as_reordered.py`.

**Cost.** The command keeps an `order` in memory for each id of such a file.
