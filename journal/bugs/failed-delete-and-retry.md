# A failed delete erased the add that followed it

**What went wrong.** An independent test of tablets' writes failed a delete's `fsync`, added the same capture again, and killed the tablet. The capture was gone.

**The cause.** The delete was in the journal's file and not in the table, so the add was a retry and wrote nothing.

**The fix.** An add of such a key first writes the journal anew.

**The tests.** `a_failed_delete_never_erases_the_add_that_followed_it`.

**What it costs, and what is left.** That add fails while the journal can't be written.
