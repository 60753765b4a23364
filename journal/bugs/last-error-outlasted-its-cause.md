# After a brief cut, the status had its error for the rest of a download

**Found by** an independent test of an app's syncs.

**How it showed.** 70 s and 1.7 MB after a cut of 2 s, `last_error` still said that the cloud can't be reached, and the cloud called the tablet failing. A sync's timeout stayed in the same way.

**Cause.** Only the end of a turn cleared a region's error, and a lone region's turn has no limit.

**Fix.** Each 16 KB that a turn receives clears its region's error.

**Test.** `an_error_of_the_link_leaves_the_status_once_the_download_goes_on`, and `tests/faults/apps/last_error_outlasts_its_cause.py`.

**Cost.** A fault that strikes only at the end of each long try doesn't show during the next.
