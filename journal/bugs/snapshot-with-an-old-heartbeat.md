# A snapshot taken under an earlier release could not be restored

**How it showed.** `restore --lost-store` said that a 0.1.0 node was running, though none was. The snapshot had that node's last heartbeat.

**Cause.** A node counts as dead once it has missed five of the observer's own beats. A command that works on the store directly has no beats, so nobody ever died.

**Fix.** Such a command reads the heartbeats again each half second, and counts those reads.

**Test.** `the_heartbeat_in_its_snapshot_does_not_stop_a_restore_with_no_node`.

**That took running nodes for dead.** An independent tester of the operator's tools ran the restore beside healthy nodes of an earlier release. Those rest for two minutes between beats, so it switched the format under them,
and they answered 500. The command now waits until each such heartbeat is older than a rest, by the store's dates, and is refused if one changes. Pinging the nodes would be quicker, but would have a drill call the addresses in a snapshot,
perhaps with no certificate for them. `a_node_that_beats_only_every_two_minutes_stops_a_restore` tests it, and the tester's script failed before.

**Cost.** Up to 130 s for a store in an earlier format whose old heartbeat has a recent date, as after a kill or a plain copy.
