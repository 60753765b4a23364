# The manual's commands acknowledged captures that `promote` had refused

**How it showed.** An independent test ran the commands of `docs/reviewing.md` on 10,001 captures. `promote --file` got 413, and the next line acknowledged them all.

**Cause.** The command sent its file as one request, and the manual's lines didn't depend on each other.

**Fix.** It sends 10,000 lines at a time, and the lines are joined by `&&`.

**Test.** `tests/faults/writes/promote_refuses_a_large_feed_that_is_then_acknowledged.py`.

**Cost.** A large file makes several versions. If it fails half way, a rerun lists the first part as skipped.
