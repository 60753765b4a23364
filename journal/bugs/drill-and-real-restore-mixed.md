# Drills and real restores ran on each other's stores

**How it showed.** An independent test of the operator's tools: step 3 was run with `--drill` and then without, on one prefix. It exited 0 with the whole fleet revoked. A drill also ran on a live store whose nodes were stopped.

**Cause.** Only the lost store was asked whether it was a drill's copy, and only running nodes showed a store to be live.

**Fix.** A real restore refuses a drill's copy. A drill on a store that `backup` didn't make needs a lost store that is not behind it.

**Test.** `a_drills_copy_is_not_restored_for_real` and `a_drill_refuses_a_live_store_whose_nodes_are_stopped`.

**Cost.** None. A stopped live store and a snapshot with the same bytes can still be swapped, which leaves the snapshot whole.
