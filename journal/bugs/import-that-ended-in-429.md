# An import that ended in 429 couldn't be run again

**Found by** an independent test of the commands. Release 0.3.0 does the same.

**How it showed.** A gateway lost the answer to an import's commit, and answered the retries with 429. The command failed with its records in. Run again, it got 409 and advised other ids, which would have doubled them.

**Cause.** The command removed its note of the request after any status under 500. But a 429, 401 or 403 says nothing of an earlier copy.

**Fix.** The note goes only after a success, a 400 or a 409, which are the commit's own verdicts.

**Test.** `tests/faults/clients/import_that_ends_in_429_cannot_be_run_again.py`.
