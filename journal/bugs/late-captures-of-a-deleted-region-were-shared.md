# Late captures of a deleted region were shared, though it had held them

**How it showed.** An independent test saw it once, and a test confirmed it. A tablet captured for a region that held its captures, and was moved. The region was deleted before the upload, which made it exist again and shared the capture.

**Cause.** [An earlier fix](write-revived-a-deleted-region.md) gave such a region the collection's mode, whichever that was.

**Fix.** An upload never turns a region from holding to sharing. Uploads in format 1 now leave that choice to their commit too.

**Test.** `a_late_upload_to_a_deleted_region_that_held_its_captures_shares_none`.

**Cost.** Such a region holds its captures until the back office says otherwise.
