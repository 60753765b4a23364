# A tablet didn't open on an f2fs that had stopped

**How it showed.** After a critical error, f2fs reads as usual and answers each change and sync with EIO. The open excused only EROFS, so the tablet searched nothing.

**Fix.** If an open fails so, and its folder then fails 32 syncs in a row, it is made again on a view of the disk that refuses every change with EROFS.
Excusing EIO at each place lost: a sync that has failed may succeed later with nothing saved, and the open would go on to trust it.

**Test.** `tests/faults/tablet/stopped_f2fs_keeps_a_tablet_from_starting.py`.

**Cost.** Such an open takes no writes even if the disk recovers. The app must open the tablet again.
