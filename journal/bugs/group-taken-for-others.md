# A store whose group may read it never started

**How it showed.** An independent test of the first fixes of 0.4.0: a volume that gives its group access at each mount was refused each time.

**Cause.** The test for an exposed authority counted the owner's group.

**Fix.** It counts only other users.

**Test.** `tests/faults/operations/private_store_*.py`.

**Cost.** An authority that only its group could read is no longer noticed.
