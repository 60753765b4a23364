# A read got 500 for a blob that the node was about to make again

**How it showed.** An independent test of the core removed a version's blobs. Searches got 500 for a few seconds, and then worked.

**Cause.** A read only marked the blob, and the repair waited for the node's upkeep.

**Fix.** A read of the admin API that fails gets 503 while the node has a blob to repair. [Starting the repair at once](hasty-repair-gave-up-sound-blobs.md) was worse.

**Test.** `tests/faults/cloud/read_that_meets_a_mendable_blob_gets_500.py`.

**Cost.** None for a sound store. An export that has begun its answer [waits for the repair](export-broke-off-at-a-mendable-blob.md).
