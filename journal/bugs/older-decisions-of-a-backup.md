# A backup's old deletion or setting beat a later history

**Found by** an independent test of the operator's tools.

**How it showed.** A snapshot had been restored, and then a backup from before that was. The backup's deletion of a region dropped all later writes to it, and its `share` undid a later `hold`.

**Cause.** Salvage took both for decisions that follow the lost history, even in a copy whose own slots are the older ones.

**Fix.** In such a copy the deletion stops nothing, and a setting yields to one that the lost store has chosen since.

**Tests.** `what_a_backup_decided_in_a_replaced_history_yields_to_the_history_after_it`.

**Cost.** None.
