# One damaged edition stopped its region

**How it showed.** An independent test of the cloud found it in 0.3.0: after one flipped bit in a superseded edition and a restart, reads and syncs got 500, and a confirmed delete reached no other tablet.

**Cause.** A node read every slot since its checkpoint, though each edition is the whole state. Collection also read editions in the middle of the chain.

**Fix.** A log whose last entry is all of its state now falls back on its newest stored slot. If that is the unreadable one, the newest sound state stands in under its number, and the next edition follows as usual. Collection skips to the next sound edition. Two other designs lost: deleting the damaged slot races with a node that has just replaced it, and a spare copy of each edition costs a write for every publish and could revive editions that a restore has dropped.

**Test.** `a_delete_reaches_a_tablet_and_is_erased_whichever_object_of_the_editions_is_harmed` and `two_running_nodes_go_on_past_a_newest_edition_that_only_one_has_read`, and `tests/faults/cloud/damaged_old_edition_stops_a_region.py`.

**Cost.** A listing of the editions when a node meets such damage.

An independent test of this fix found that no rollback reached the version that had stood in, as its link named the damaged slot. A reader now tries the slot before. See `tests/faults/cloud/damaged_edition_bars_a_rollback_to_a_sound_one.py`.
It also found that putting the sound edition back then broke the chain, since the next slot names no parent. Such a slot now follows any, and gets a checkpoint for nodes of 0.3.0. See `mended_edition_leaves_a_broken_chain.py`.
