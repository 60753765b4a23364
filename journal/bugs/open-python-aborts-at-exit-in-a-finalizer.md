# Python aborts at its exit inside a finalizer

**Found by** a review of [the guard for conversions](python-aborted-at-exit-in-json.md).

**How it shows.** Before Python 3.14, an app dies of SIGABRT at its exit if the binding's own code, in a daemon thread, is running a `__del__` just then. What `add` has confirmed is safe.

**Cause.** The exiting interpreter unwinds the thread, and Rust's frames can't let that through. Any release of a reference may run a finalizer, and so may any allocation that starts a collection.

**What was tried.** The guard now covers [paths](python-aborted-at-exit-in-a-path.md) too. It must make the foreign call itself, and PyO3 makes these calls, declaring that they never unwind.
Payloads and keys are now made, converted and released within one guarded call each, which mended `tests/faults/apps/python_crashes_at_exit_in_a_finalizer.py`.
That leaves collections, which an allocation starts only before Python 3.12, and the rare array or path that a conversion makes with a finalizer of its own. Waiting in `atexit` for calls to end would hang the exit on the app's own code.
An app avoids it by joining its threads.

**Test.** `tests/faults/apps/python_crashes_at_exit_in_a_collection.py` is expected to fail.
