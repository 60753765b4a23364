# An export gave the previous version after the newest edition was lost

**Found by** an independent test of operations.

**How it showed.** The store lost a region's newest edition under a running node. An export then succeeded with a deleted record, and without a confirmed upsert.

**Cause.** The node found in its memory that all was published. The export then read the store, and took whichever edition was the newest there.

**Fix.** It fails unless that edition covers the version that it had caught up with. The next request publishes the log again.

**Test.** `tests/faults/operations/export_goes_back_after_a_lost_edition.py`.

**Cost.** None.
