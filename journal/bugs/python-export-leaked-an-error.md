# Python's `export` raised an error of urllib3

**How it showed.** An independent test of clients and files found it: when a refusal's body was cut, `except cellsync.Error` missed the failure.

**Cause.** The body of a refused stream was read outside the loop that retries.

**Fix.** It is read inside.

**Test.** `tests/faults/clients/python_export_leaks_an_error_of_urllib3.py`.

**Cost.** None.
