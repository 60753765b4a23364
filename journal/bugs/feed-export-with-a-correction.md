# An export of a feed with a corrected capture can't be imported

**How it showed.** An independent test of the clients. A tablet deletes a capture and adds its key again, so the feed has that id twice, and `import` refuses the file.

**Cause.** No id may come twice in an import.

**Still open.** No fix has been tried. Taking the last row would be a guess, since the feed is in the order of arrival, and writes may arrive in any order. Nothing is lost, and the refusal names the row.

**Test.** `clients/feed_export_with_a_correction_cannot_be_imported.py` is expected to fail.
