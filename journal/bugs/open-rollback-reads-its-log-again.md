# Reads wait while a rollback reads its log again

**How it shows.** This is what [the fix](rollback-held-up-reads.md) leaves. A node that publishes another's rollback reads the whole log since its version, while reads and syncs wait. The node that rehearsed it reads again all but 64 MiB.

**What was tried.** Keeping the smallest commits ended the wait for a log that is a little over that size. It does nothing for another node, or for gigabytes.

**Lead.** Store the rehearsal's outcome, with the tablets' writes that it keeps, before the rollback is logged.

**Why that was not built.** It is a new stored object, which collections, backups and restores would all have to know, and which 0.4.0's nodes would ignore. The wait costs time, and no answer is wrong.
Nothing smaller passes the test. Keeping the commits on the second node too saves only its second pass, and one pass takes 125 reads in a row where the test allows 60. To refuse the reads would only turn a wait into an error.

**Test.** `no_read_waits_for_a_rollback_whose_node_could_not_publish_it` is expected to fail.
