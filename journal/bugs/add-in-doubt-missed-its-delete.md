# A deleted capture was searched for good after two outages of its log file

**How it showed.** The simulator, with outages made frequent: a tablet returned its own capture at a version that had deleted it.

**Cause.** An add that comes back from an absence is given the receipts that it missed, unless the cloud lacks it. An add that was still in doubt from an earlier absence counted
as lacked there, though receipts do apply to such an add while it is present. The cloud then turned out to have it, and its delete was never heard of again.

**Fix.** Both places ask the same question of a write.

**Test.** `an_add_that_is_in_doubt_after_one_outage_is_ended_by_a_delete_during_the_next`.

**Cost.** None. The bug was never released.
