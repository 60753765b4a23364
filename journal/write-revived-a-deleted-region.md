# A change that was under way made a deleted region exist again, in its old mode

**How it showed.** An independent tester of the core deleted a region while a job wrote to it. A job that only deleted ids got 200, and the region existed again. One that upserted made a region that shared, though the collection said to hold.

**Cause.** A change looked at the region before it queued, and its commit didn't look again. The look for the mode was at the node's memory, so a node that hadn't heard of the deletion did the same with no race.

**Fix.** A change that meets a deleted region in its commit is stale, and starts again. It then gets 404, or logs the collection's mode first. An upsert in a collection with no such mode is logged as before. Imports follow the same rule.

**Tests.** `a_delete_of_ids_that_is_under_way_makes_no_deleted_region_exist_again`, `a_write_that_is_under_way_makes_a_deleted_region_in_the_collections_mode` and `so_does_one_on_a_node_that_has_not_heard_of_the_deletion`.

**Cost.** None for a change that meets no deletion.
