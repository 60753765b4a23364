# Deletes never reached a former region whose folder was missing

**How it showed.** A former region's folder was away for one open, and the app deleted a capture that it had made there. The record stayed, with nothing pending. An independent tester of the tablet found it.

**Cause.** An open knew former regions only by their folders.

**It is open.** `a_delete_reaches_a_former_region_whose_log_is_missing`, `so_it_does_if_that_log_is_back_before_the_delete_is_sent` and
`an_unsent_capture_stays_deleted_though_its_former_regions_log_was_missing` are expected to fail.

**What failed.** Making the folder anew, as for an assigned region, was built first. The tester's script then couldn't put the old one back ("Directory not empty"), and that one may have unsent captures.

A spare log under another name, which took every delete and uploaded to that region, passed the first two tests. An independent tester of that fix then lost about a quarter of 150 corrections after a move back:
two logs for one region have no common order, and the spare's delete followed the add. It was taken out. `such_a_delete_ends_no_capture_that_is_made_after_a_move_back` stays as a guard.
