# A write that lost in a former region, or to a held add, wasn't counted

**How it showed.** The simulator moved a tablet, whose delete then lost to another copy's add in the region that it had left. `overruled_writes` stayed 0. Reading showed the same for any write that loses to a held add.

**Cause.** Only receipts counted losers. A held add makes none, and a tablet gets none from a region that it has left.

**Fix.** An upload names the highest time that its open has sent. If a region has a higher one of that name, the node looks the upload's ids up, and the reply lists the writes that are beaten.

**Test.** `a_found_tablets_losers_are_counted_in_a_region_that_holds_or_that_it_has_left`.

**Cost.** Nine bytes in each upload, and a search of the log for a folder that has a rival, or whose earlier open sent deletes ahead of a backlog.

**What is left.** Only that one reply tells, so such a loser goes uncounted if the reply is lost, or the search takes over 3 s. `a_loser_to_a_held_add_is_counted_though_its_reply_is_lost` is expected to fail.
Asking again would take a request that carries ids with no writes.
