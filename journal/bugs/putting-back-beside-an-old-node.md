# Lost objects can't be put back after a node of 0.3.0 has run in the closed cloud

**How it showed.** In an independent test, 10 of 21 such closures ended with forks, broken chains or a cloud that stayed closed. A test now shows one cause.

**Cause.** Such a node [gives the names of lost slots to its own](closed-cloud-forked-its-logs.md), as its release always did. And since it heeds only the logs, a later node must log a revocation at once, which takes such names too.

**What was considered.** [The bar](old-node-let-a-closed-clouds-key-in.md) stops only a node that starts. Of the objects that a running one reads for every request, each is a slot or a floor of a log, so shutting it out would take a lost name as well.
Not logging the revocation would leave a revoked key working. For the same reason, a paused node of 0.3.0 lets the key in when it wakes, until the revocation, which answered 503, is repeated.

**The way out** is `restore --lost-store`, which merges the two histories. That is now the rule after any revocation in a closed cloud, since [each fills the logs' next slots](stuck-commit-in-a-closed-cloud.md).

**Test.** `a_restore_loses_nothing_after_a_revocation_beside_a_running_old_node`, which stands a heartbeat in for the old node.
