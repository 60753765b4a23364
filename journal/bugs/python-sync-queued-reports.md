# Python's sync overran its limit with a slow `progress`

**How it showed.** An independent test of apps found it in 0.3.0: with a callback of 0.6 s, a timeout of 8 s took 22 s.

**Cause.** Every report, and then the outcome, went into one queue with no bound.

**Fix.** There is no queue, so the device keeps only its newest report, as it does for Rust.

**Test.** `tests/faults/apps/python_sync_overruns_with_a_slow_progress.py`.

**Cost.** None.
