# Python aborted at its exit during a sync's `progress`

**How it showed.** An independent test of clients and files found it in 0.3.0: an app whose daemon thread was in the callback ended with "FATAL: exception not rethrown".

**Cause.** Before 3.14, an exiting Python ends such a thread by unwinding it, and Rust's frames can't let that through.

**Fix.** The app's code is called through a guard that leaves an unwinding thread waiting, as Python 3.14 and PyO3's own taking of the GIL do.

**Test.** `tests/faults/clients/python_aborts_at_exit_during_a_sync.py`.

**Cost.** One unsafe block.
