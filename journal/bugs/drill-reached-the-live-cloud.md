# A drill could harm the live cloud in three ways

**Found by** independent tests of restores and of the back office.

**How it showed.** With its stores swapped, or with no `--store`, a drill revoked the live fleet. The cache of a node that had served a drill on a snapshot closed the live cloud. A drill's bundle forked a new tablet of the live cloud.

**Cause.** Nothing checked that a drill's store was a copy, and nothing in it said afterwards that it was a drill's.

**Fix.** A drill needs a copy that `backup` made, or a store in which no node beats. It gives a snapshot a new identity, and leaves the marker `restore-drill`. Such a store makes no bundle, and is refused as the lost store of a real restore.

**Tests.** `a_drill_reaches_neither_the_live_fleet_nor_a_later_restore`, `the_command_refuses_a_snapshot_on_which_a_node_of_0_3_0_beats`.

**Cost.** A drill on a fresh snapshot waits up to 130 s, and can't be run through that snapshot's nodes.
