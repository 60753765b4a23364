# Worn planes could stay for good after a branch divided

**Found by** reading, in an independent test of a tablet at its limits.

**Cause.** The parts of a branch share its planes. When one got its own, the old ones were listed as replaced, and the other part kept them alive. That passed for an old snapshot, beside which no worn planes are derived.

**Fix.** Planes count as replaced only once no branch has them.

**Test.** `a_branch_that_shares_its_planes_with_another_gets_new_ones_each_time_they_are_worn`.

**Cost.** None.
