# A restore succeeded on a store that it had left damaged

**Found by** an independent test of restores.

**How it showed.** Several bugs ended alike: the restore exited 0, and the feed then answered 500.

**Cause.** A restore checked what it read, and never what it had written. It also said nothing of damage that it couldn't mend.

**Fix.** Damage that mending leaves counts as a loss. The restore verifies the store before it opens it, and stays closed if there are new faults. One with no lost store lists the faults.

**Tests.** `a_restore_whose_result_is_damaged_fails_and_is_finished_by_the_next`, `a_restore_names_the_damage_that_it_cannot_mend`.

**Cost.** A restore reads the whole store once more.
