# A change that was under way made a deleted region exist again, in its old mode

**How it showed.** An independent tester of the core deleted a region while a job wrote to it. A job that only deleted ids got 200, and the region existed again. One that upserted made a region that shared, though the collection said to hold.

**Cause.** A change looked at the region before it queued, and its commit didn't look again.

**Fix.** A change that meets a deleted region in its commit is stale, and starts again. It then gets 404, or logs the collection's mode first. An upsert in a collection with no such mode is logged as before. Imports follow the same rule.

**Uploads.** The same tester then showed that a moved tablet's late upload needs no race, if it reaches a node that has taken over and not yet read the deletion. The commit now logs the collection's mode ahead of such an upload, in the same slot.
Reading the log's end before each upload would have cost a call of the store, and still left the race.

**Tests.** `a_delete_of_ids_that_is_under_way_makes_no_deleted_region_exist_again`, `a_write_that_is_under_way_makes_a_deleted_region_in_the_collections_mode` and `a_late_upload_to_an_unaware_node_makes_a_deleted_region_in_the_collections_mode` failed with the fix taken out.

**Cost.** None for a change that meets no deletion.
