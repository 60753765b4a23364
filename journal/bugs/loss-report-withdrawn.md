# The end of an outage withdrew the report of a real loss

**How it showed.** In the simulator, a flipped bit destroyed a capture. Later another file of the log was unreadable for one open, and after
that the status listed no damage.

**Cause.** When absent writes come back and no destroyed ones are known, all reports of absence are removed. Compaction had dropped the
destroyed write from the ledger by then.

**Fix.** Giving up a destroyed write marks the standing reports as permanent. Telling reports apart by their age alone was ruled out:
two can have the same age, and equal texts are listed once.

That missed damage to a write which the ledger had never seen, and so never gave up. Age was needed after all: a report that is older than the
absence of the returning writes stays too.

That still failed if the tablet's saved clock hadn't moved between the two. The cause was that one wording served both bytes that the disk
refuses and bytes that are wrong. The first are now called unreadable, and only that report can be withdrawn.

The simulator then showed a fourth way, three times in 5,000 seeds with frequent faults. Only 16 reports are kept, and each unreadable write has its own. So an outage pushed
the loss's report out, and its end withdrew the rest. Reports that may be withdrawn are now the first to make room.

**Test.** `more_reports_of_an_outage_than_are_kept_leave_a_loss_reported`, `the_end_of_an_outage_leaves_damage_reported_that_the_ledger_never_saw`, `the_end_of_an_outage_leaves_such_damage_reported_if_it_follows_at_once` and
`the_end_of_an_outage_leaves_an_earlier_loss_reported`.

**Cost.** The report of an outage that overlaps such a loss stays for its week too.
