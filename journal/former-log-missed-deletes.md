# Deletes never reached a former region whose folder was missing

**How it showed.** A former region's folder was away for one open, and the app deleted a capture that it had made there. The record stayed, with nothing pending. An independent tester of the tablet found it.

**Cause.** An open knew former regions only by their folders.

**Fix.** The saved state names them too. One whose folder is missing gets a spare log under another name, which takes every delete and uploads to that region.
If the tablet is moved back, an add there waits for the spare log's delete of its key.

**Test.** `a_delete_reaches_a_former_region_whose_log_is_missing`, `so_it_does_if_that_log_is_back_before_the_delete_is_sent` and `such_a_delete_ends_no_capture_that_is_made_after_a_move_back`.

**What failed.** Making the folder anew, as for an assigned region, was built first. The tester's script then couldn't put the old one back ("Directory not empty"), and that one may have unsent captures.

**What is left.** A capture that was still unsent in the missing log arrives after its delete, and is live again: `an_unsent_capture_stays_deleted_though_its_former_regions_log_was_missing` is expected to fail.
The two logs have no common order, and an add after a move back looks the same.

**Cost.** A folder that stays. Earlier releases ignore it.
