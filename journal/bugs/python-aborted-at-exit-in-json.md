# Python aborted at its exit during an `add` or a `list`

**How it showed.** An independent test of clients found it: an app whose daemon thread was in either call died of a signal in about one exit of 15.

**Cause.** [An earlier fix](python-aborted-at-exit.md) guarded only the app's callbacks. The binding also runs Python code to convert vectors and JSON.

**Fix.** Every function that the binding calls goes through that guard, and the package imports its conversions before native code can. [A path's `__fspath__`](python-aborted-at-exit-in-a-path.md) followed later, and [finalizers](open-python-aborts-at-exit-in-a-finalizer.md) are still outside it.

**Test.** `tests/faults/apps/python_crashes_at_exit_during_an_add_or_list.py`.

**Cost.** None.
