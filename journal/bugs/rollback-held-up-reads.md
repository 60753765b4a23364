# A rollback held up reads while it read the log again

**How it showed.** An independent test of the cloud: reads and syncs waited 40 s during a rollback of 8,000 small writes.

**Cause.** A rollback read the log as a rehearsal, was logged, and read the log twice more: for what it undoes, and for the tablets' writes that it keeps. Reads wait for all that is logged.

**Fix.** The node keeps the rehearsal's commits until the rollback is published. Keeping only the outcome of the first pass would have left the second. Answering from before the rollback would not do either, since a tablet's write may be confirmed after it.

**Tests.** `no_read_waits_for_a_rollback_to_read_a_long_log`, and `cloud/rollback_holds_up_reads_and_syncs.py`.

**Cost.** About 64 MiB at most for each region that is being rolled back.

**A larger log.** At first the earliest 64 MiB were kept, so one bulk load left no room for thousands of small slots after it. Now the largest commits give way, as they take the fewest calls to read again.
`no_read_waits_for_a_rollback_to_read_a_long_and_large_log` failed before. [Two cases are still open](open-rollback-reads-its-log-again.md).
