# An export of a feed with a corrected capture can't be imported

**Found by** an independent test of clients. Release 0.3.0 does the same.

**How it shows.** A tablet deletes a capture and adds its key again, so the feed has that id twice, and `import` refuses the file. Nothing is lost, and the refusal names the row.

**Cause.** No id may come twice in an import, and the file doesn't say which row won.

**What was tried.** Importing each id's last row, unless their times ran backwards. That [imported the wrong row](reordered-feed-lost-its-corrections.md) of a sorted file, so it was undone.
An independent test also showed that it refused an untouched export, since each `time` is by the clock of the node that took the capture. And a lost tablet's late capture counted as the last, though it had lost in its region.
A right import needs each capture's timestamp in the export.

`tests/faults/clients/untouched_feed_export_is_refused_as_reordered.py` shows why the times of the feed can't settle it: each is its own node's.

**Test.** `an_export_of_the_feed_imports_with_each_captures_last_correction` is expected to fail, as are `tests/faults/clients/feed_export_with_a_correction_cannot_be_imported.py` and `untouched_feed_export_is_refused_as_reordered.py`.
