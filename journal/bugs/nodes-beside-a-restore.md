# A running node worked against a restore

**Found by** an independent test of restores, and the simulator.

**How it showed.** A node on a snapshot erased stripes that a restore had just copied, or expired the target of a rollback that it was carrying over. After a killed restore, it served carried captures to a tablet that the lost store had revoked.

**Cause.** A node read the mark of a restore only until it had once found none. Its collection took a graft's stripes for strays, and it made up for overdue erasures whatever the store's state.

**Fix.** A restore stores evidence beside its mark, which has every node read the mark again, and waits out their lease. A collection spares the stripes of a log that has a graft's note. In an unrestored store only the restore erases what is overdue, and not ahead of a rollback.
Earlier releases lack the last two, so the command refuses a snapshot on which one of their nodes beats.

**Tests.** `a_running_node_serves_no_revoked_tablet_once_a_restore_has_carried_anything_over`, `a_collection_that_is_under_way_spares_the_stripes_that_a_restore_has_copied`, `a_node_on_an_unrestored_copy_expires_no_version`, `the_command_refuses_a_snapshot_on_which_a_node_of_0_3_0_beats`.

**Cost.** A snapshot serves no tablet during its restore. That waits up to 130 s if a node of an earlier release was killed on it just before.
