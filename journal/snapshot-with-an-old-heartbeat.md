# A snapshot taken under an earlier release could not be restored

**How it showed.** `restore --lost-store` said that a 0.1.0 node was running, though none was. The snapshot had that node's last heartbeat.

**Cause.** A node counts as dead once it has missed five of the observer's own beats. A command that works on the store directly has no beats, so nobody ever died.

**Fix.** Such a command reads the heartbeats again each half second, and counts those reads.

**Test.** `the_heartbeat_in_its_snapshot_does_not_stop_a_restore_with_no_node`.

**Cost.** A few seconds for such a snapshot. An earlier release's node that is alone rests for two minutes between beats, so it passes for dead too. If one is left running
against the manual, the restore switches the format under it, and it answers 500 until it is upgraded.
