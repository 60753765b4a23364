# A journal with three faults passes for one that was never written

**Found by** an independent reader of [the fix for unwritten journals](unwritten-journal-failed-an-open.md), which caused it.

**How it shows.** One file of the journal is lost, the other has lost its second copy, and the one page with its records can't be read. The open begins a new journal, and so loses unsent deletes. It used to refuse, which saved them if the page came back. The loss is reported only if the folder has captures.

**Cause.** Those bytes are the same as an unwritten file's with one bad sector.

**What was tried.** Nothing was built. A save that meets a full disk could cut its new file back to nothing, and the open could then refuse as before.

**Test.** `a_journal_that_is_cut_to_a_bad_page_and_a_blank_one_is_not_taken_for_unwritten` is expected to fail.
