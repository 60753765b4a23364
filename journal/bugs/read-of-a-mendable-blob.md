# A read got 500 for a blob that the node was about to make again

**How it showed.** An independent test of the core removed a version's blobs. Searches got 500 for a few seconds, and then worked.

**Cause.** A read only marked the blob, and the repair waited for the node's upkeep.

**Fix.** A read of the admin API that fails starts the repair, and waits up to 2 s for it. It answers 503 if a blob was made again or the repair goes on, and 500 only if nothing could be mended.

**Test.** `tests/faults/cloud/read_that_meets_a_mendable_blob_gets_500.py`.

**Cost.** None for a sound store. An export that has begun its answer still breaks off, and works when it is run again.
