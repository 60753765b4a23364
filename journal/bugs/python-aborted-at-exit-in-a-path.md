# Python aborted at its exit inside a path's `__fspath__`

**Found by** a review of [the guard for conversions](python-aborted-at-exit-in-json.md).

**How it showed.** An app whose daemon thread was opening a device by a path object died of SIGABRT at its exit.

**Cause.** PyO3 called the path's method, which is Python code, outside the guard.

**Fix.** Folders, seeds, certificates and exports get their paths from `os.fspath`, through the guard.

**Test.** `tests/faults/apps/python_crashes_at_exit_in_a_paths_method.py`.

**Cost.** None.
