# Very many unreadable pages ended the process

**Found by** an independent test of the index and the disk.

**How it showed.** The disk stopped giving the payloads of 600,000 records. One filtered search ended the process with `SIGBUS`.

**Cause.** Each page of zeros splits a mapping, and Linux allows a process 65,530. At that limit the handler passed the signal on.

**Fix.** Once the process has 8,192 such pages, or if the system refuses one, a mapping that keeps failing is replaced whole. A low limit for each mapping would have been simpler, but would give up a file's sound pages for a few dozen bad ones.

**Test.** `more_scattered_bad_pages_than_a_process_may_have_mappings_do_not_end_it`, which needs only a sparse file.

**Cost.** Past 32 MB of unreadable pages, sound records in the same files are missing too until the file is mapped again, and may be downloaded again.
