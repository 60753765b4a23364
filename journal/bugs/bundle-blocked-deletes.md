# A bundle that had no room kept deletes from a full disk

**How it showed.** A bundle failed on a full disk, or was killed before the disk filled. From then on every sync failed with `DiskFull`, though the cloud's one delete would have fitted the reserve.

**Cause.** Seeding had noted its comparison as the step to finish before any other, and a comparison never gets the reserve.

**Fix.** Seeding looks for room before it begins. A comparison that the disk refuses gives way if the poll beside it is offered a pack.

**Test.** `a_bundle_that_had_no_room_keeps_no_delete_from_a_full_disk` and `seeding_that_was_killed_keeps_no_delete_from_a_disk_that_has_filled_up_since`.

**Cost.** None.
