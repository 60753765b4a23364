# An odd key failed a bucket's listings

**How it showed.** An independent test of restores found it in 0.3.0: a key such as `nightly//README` failed each update of a backup. Among the slots of a log, it would have stopped that log.

**Cause.** The S3 library fails a whole page over one key that isn't a valid path, and has no setting for that.

**Fix.** The transport takes such entries out of a page before the library reads it.

**Test.** `keys_that_no_object_can_have_are_left_out_of_a_listing`, and `tests/faults/restore/odd_name_stops_backups_and_nodes.py`.

**Cost.** Each page is parsed once more.
