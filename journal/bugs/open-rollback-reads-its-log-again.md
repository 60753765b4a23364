# Reads wait while a rollback reads its log again

**How it shows.** This is what [the fix](rollback-held-up-reads.md) leaves. A node that publishes another's rollback reads the whole log since its version, while reads and syncs wait. The node that rehearsed it reads again all but 64 MiB.

**What was tried.** Keeping the smallest commits ended the wait for a log that is a little over that size. It does nothing for another node, or for gigabytes.

**Lead.** Store the rehearsal's outcome, with the tablets' writes that it keeps, before the rollback is logged.

**Test.** `no_read_waits_for_a_rollback_whose_node_could_not_publish_it` is expected to fail.
