# A tablet on a read-only disk could not start

**Found by** an independent test of the index and the disk.

**How it showed.** Linux remounts a failing disk read-only. After a restart the app could neither search nor upload.

**Cause.** Every file was opened to write, and an open excused only a full disk from its tidying and its syncs.

**Fix.** On such a disk a file is opened to read, and each write opens it again, so writes work once the disk does. The open treats it as a full disk. An index of captures that can't be replaced has an empty stand-in, so searches read the log.

**Test.** `a_read_only_disk_opens_searches_and_uploads_whatever_a_kill_has_left`, and `tests/faults/index/read_only_disk_keeps_a_tablet_from_starting.py`.

**Cost.** An app learns of such a disk from its first add, and no longer from the open. That stand-in lasts until the next open.
