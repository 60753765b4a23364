# A capture was lost after two outages of its log file

**How it showed.** The simulator, with outages made frequent: one seed in 3,000 ended with a capture that the cloud never got, and no damage.

**Cause.** An add that comes back from an absence may be in doubt, until its stream's mark says whether the cloud has it. If its file went away
again before the cloud had been asked, uploads stepped over it, but left it in doubt, as they left alone every write that had a note. Its delete, read from the
second copy, then moved the mark past it. When the add came back, that mark was taken to say that the cloud had it.

**Fix.** Stepping over an absent write settles such a doubt: the marks have just shown that the cloud lacks it. The same goes for a confirmed write
that was waiting to be checked after the cloud went back.

**Test.** `an_add_that_is_in_doubt_after_one_outage_is_not_taken_for_sent_after_the_next`. The confirmed form has none.

**Cost.** None. The bug was never released.
