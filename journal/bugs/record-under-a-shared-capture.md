# The record under a wrongly shared capture was lost after 8 days

**How it showed.** A review of an earlier fix: a snapshot shared a capture that the lost store had held, and so replaced a record with its id. If the restore came after that record's version had been collected, the record stayed gone.

**Cause.** The publisher took the record only from the snapshot's own earlier version.

**Fix.** The entry that holds the capture again has the lost store's record, in an optional field, and the publisher falls back on that. An upsert would not do, as a rollback would undo it and the next graft drop it.
The record is left out if the snapshot has written its id, or if the lost log's unpublished end may have removed it.

**Tests.** `the_record_under_a_wrongly_shared_capture_is_back_though_its_version_is_collected`, and `a_record_that_either_store_had_deleted_is_not_back_from_under_a_wrongly_shared_capture`.

**Cost.** One look-up in the lost store for each such capture. It finds the newest record, so the lost store's later upsert or patch of that id comes along. A publisher of 0.3.0 skips the field.
