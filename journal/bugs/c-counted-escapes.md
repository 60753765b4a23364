# The C library counted escapes towards a payload's limit

**How it showed.** An independent test of clients and files found it in 0.3.0: a note of 800 Cyrillic letters was taken over HTTP, and refused by `cellsync_add`.

**Cause.** The library passed on the payload as the app's JSON writer had spelt it.

**Fix.** Both compact a payload with one function.

**Test.** `tests/faults/clients/c_library_counts_escapes_in_payloads.py`.

**Cost.** A payload comes back without its white space.
