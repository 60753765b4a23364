# A journal with three faults passed for one that was never written

**Found by** an independent reader of [the fix for unwritten journals](unwritten-journal-failed-an-open.md), which caused it.

**How it showed.** One file of the journal was lost, the other had lost its second copy, and the one page with its records couldn't be read. The open began a new journal, and so lost unsent deletes. Release 0.3.0 refuses, which saves them if the page comes back.

**Cause.** Those bytes are the same as an unwritten file's with one bad sector, and the open guessed that they were that.

**Fix.** The guess is gone, and the open refuses again. A save that finds no room for both files now cuts those that were empty back to nothing, so a full disk leaves no blank file.

**Tests.** `a_journal_that_is_cut_to_a_bad_page_and_a_blank_one_is_not_taken_for_unwritten` failed before. `a_bad_sector_in_a_journal_that_a_full_disk_left_unwritten_fails_no_open` holds the earlier bug.

**Cost.** A kill within the first save on a nearly full disk can still leave a blank file. If a sector of that goes bad before the next save, the open refuses as 0.3.0 does, and names the files to remove.
