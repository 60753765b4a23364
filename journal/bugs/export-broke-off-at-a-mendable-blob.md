# An export broke off at a blob that could be made again

**Found by** a developer's reading of [the fix for other reads](read-of-a-mendable-blob.md), and confirmed by a test.

**How it showed.** With one recent blob missing, an export ended early with an error. It worked when it was run again.

**Cause.** An answer that has begun can't become a 503, and the export gave up at its first failed read.

**Fix.** It reads the same stretch of the same version again after each round of upkeep, four times at most, for as long as a blob awaits its repair.

**Test.** `an_export_is_whole_whichever_blob_has_to_be_made_again`.

**Cost.** An export that meets a blob which is really lost fails up to 20 s later. One whose repair takes longer than that still breaks off.
