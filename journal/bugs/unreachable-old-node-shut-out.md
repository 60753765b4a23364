# A running node of 0.1.0 that the others couldn't reach was shut out

**How it showed.** An independent tester of the operator's tools gave a node of 0.1.0 a certificate that the new node refused. The first call that needed format 2 switched the store, and the old node then answered 500 to everything.

**Cause.** A node tells a pinger that it takes for dead to beat in the store. But a ping of 0.1.0 names no sender, so it was told that all was steady, rested between its heartbeats, and passed for dead.

**Fix.** A node of an earlier release gets that answer only while it answers pings itself. For a ping with no sender, that must hold of every known node of 0.1.0, and there must be one.

**What failed.** At first it only had to be seen alive. It then rested, passed for dead, was told to beat, and so on in turn, so it could still be met in a moment when it seemed dead.
Neither fix mended the tester's script, since there the old node had never heard of the new one, and sent no pings at all. So a node whose certificate is refused now counts as running.

**Still open.** A tester of the fix closed the old node's address instead. Until its next heartbeat, up to two minutes later, it can't be told from one that was killed. Waiting that long would also hold up
every restore of a snapshot that has an old heartbeat.

That was later built: a node that has never been seen to beat or to answer counted as running for 130 s. The test passed, and two of the 50 others that were run then failed, as each restores a store soon after an old node was killed.
Any upgrade that kills its old node and moves to another address would be refused those calls for two minutes, so it was not kept. No rule does better, as a killed node and a resting one leave the same bytes and refuse the same connections. `so_does_one_whose_address_is_closed_to_the_others` is expected to fail.

**Tests.** `a_node_of_the_first_release_that_no_ping_reaches_is_told_to_beat` and `a_resting_node_whose_certificate_is_refused_holds_a_switch_back`.

**Cost.** After one node of 0.1.0 has died, the others beat in the store until its heartbeat is removed.
