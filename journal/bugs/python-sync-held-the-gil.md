# An interrupted sync held the GIL

**How it showed.** An independent test of apps found it in 0.3.0: after Ctrl-C on a slow disk, no other thread searched for 2 s.

**Cause.** The exception left a scope of threads, which joined the worker with the GIL held.

**Fix.** Every way out now cancels the sync, and joins it without the GIL.

**Test.** `tests/faults/apps/interrupted_python_sync_holds_the_gil.py`.

**Cost.** None.
