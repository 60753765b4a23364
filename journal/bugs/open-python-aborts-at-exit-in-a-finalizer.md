# Python aborts at its exit inside a finalizer

**Found by** a review of [the guard for conversions](python-aborted-at-exit-in-json.md).

**How it shows.** Before Python 3.14, an app dies of SIGABRT at its exit if a daemon thread's call of a device is running a `__del__` just then. What `add` has confirmed is safe.

**Cause.** The exiting interpreter unwinds the thread, and Rust's frames can't let that through. Any release of a reference may run a finalizer, and so may any allocation that starts a collection.

**What was tried.** The guard now covers [paths](python-aborted-at-exit-in-a-path.md) too. It must make the foreign call itself, and PyO3 makes these calls, declaring that they never unwind.
Two other ways were weighed on paper. Releasing payloads through the guard would leave collections. Waiting in `atexit` for calls to end would hang the exit on the app's own code.
An app avoids it by joining its threads.

**Test.** `tests/faults/apps/python_crashes_at_exit_in_a_finalizer.py` is expected to fail.
