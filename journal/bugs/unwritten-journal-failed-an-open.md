# One bad sector in an unwritten journal kept a tablet from opening

**Found by** the simulator, once [its excuse for this](simulator-excuses.md) was removed.

**How it showed.** A tablet's disk was full from its first open, so one file of its journal got its room and was never written.
A sector of that file went bad. Every open then failed with "the disk refuses to read" both files.

**Cause.** An open refused whenever the disk had refused any part of a file and neither file gave a record, since the records might lie in that part.

**Fix.** A save that finds no room for both files cuts those that were empty back to nothing. The first fix had the open take a file for unwritten if it was blank but for one page, which [could lose deletes](harmed-journal-passed-for-unwritten.md).

**Tests.** `a_bad_sector_in_a_journal_that_a_full_disk_left_unwritten_fails_no_open` failed before the fix.
`a_journal_whose_only_records_lie_in_bad_sectors_is_not_taken_for_unwritten` holds the refusal.

**Cost.** Another app may take the room that the one file had got.
