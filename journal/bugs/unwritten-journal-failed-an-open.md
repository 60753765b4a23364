# One bad sector in an unwritten journal kept a tablet from opening

**Found by** the simulator, once [its excuse for this](simulator-excuses.md) was removed.

**How it showed.** A tablet's disk was full from its first open, so one file of its journal got its room and was never written.
A sector of that file went bad. Every open then failed with "the disk refuses to read" both files.

**Cause.** An open refused whenever the disk had refused any part of a file and neither file gave a record, since the records might lie in that part.

**Fix.** The two copies of a record never share a page. So a file of two pages or more that reads as blank but for one page has never held a flushed record,
and the open goes on as it does without a journal. With two bad pages, or a shorter file, it can't tell and still refuses.

**Tests.** `a_bad_sector_in_a_journal_that_a_full_disk_left_unwritten_fails_no_open` failed before the fix.
`a_journal_whose_only_records_lie_in_bad_sectors_is_not_taken_for_unwritten` holds the refusal.

**Cost.** Such an open reads that file once more.
