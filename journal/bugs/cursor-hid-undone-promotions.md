# A saved cursor hid the promotions that a restore had undone

**How it showed.** An independent test of the operator's tools: a job promoted captures that the backup already had. After the restore its cursor still worked, so it acknowledged them, though they were no records any more.

**Cause.** Only cursors into the lost slots were refused.

**Fix.** A graft finds the first of the backup's captures whose promotion it undoes. Earlier cursors past that capture get 410 too.

**Test.** `a_cursor_past_a_capture_whose_promotion_is_undone_is_refused`.

**Cost.** One search of the backup's log for those ids. A region that is salvaged, and not grafted, [was mended later](salvage-took-a-cursor-past-promotions.md).
