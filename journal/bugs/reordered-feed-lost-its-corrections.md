# An import of a sorted export of the feed dropped corrections

**Found by** an independent test of [an attempt to import such exports](feed-export-with-a-correction.md), which caused it. No release has it.

**How it showed.** An export was sorted newest first, and saved with times as pandas writes them. The import kept each capture and dropped its correction. A plain sort by time dropped 37 of 40.

**Cause.** An id's last row counted unless its times ran backwards. Times that couldn't be read passed that check, and so did the equal times of one upload.

**Fix.** The attempt is undone, so an id that comes twice is refused. A stricter check of the times was tried first, but no check can see that two rows with one time have changed places.

**Test.** `a_reordered_export_of_the_feed_with_a_correction_is_refused`, and `tests/faults/clients/reordered_feed_imports_the_capture_before_its_correction.py`.

**Cost.** An untouched export with a correction is refused, as in 0.3.0.
