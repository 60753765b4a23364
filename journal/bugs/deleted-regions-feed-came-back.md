# A deleted region's captures were back in its feed after a restore

**How it showed.** An independent tester of the operator's tools saw it in two random runs. In both, the lost store had deleted a region and used its name again, and a tablet met the backup before `restore --lost-store`.

**Cause.** A region that has taken a write which is newer than its lost deletion is not deleted. Its older records are removed one by one, and its feed stays. By their trails, that write was a delete that a tablet handed on in one run, and a capture that was sent again in the other. Both were staged in tests.

**Fix.** A tablet's delete no longer keeps the region, as deleting the region fulfils it. It still overrides the lost captures of its id.

**Test.** `a_tablets_early_delete_brings_no_capture_back_into_a_deleted_regions_feed` failed before.

**After an add or a write of the back office it stays open.** The old captures are only in the feed: they are no records, and `promote` skips them. Two fixes were weighed, and neither was built.

- Delete the region, and log the newer captures again. Their tablet would get a receipt that ends them, and a reader of the feed would see them twice.
- Hide ranges of the feed. A job never acknowledges hidden held captures that no visible one follows, so the log would not be erased, and the region could not be deleted. Acknowledgement, retention and the counts would all have to know the ranges.

With this fix and [that of the backup's assignment](tablet-took-a-backups-assignment.md), both runs got past the restore that had failed. Each then failed in the same way at a later one, by its trail after an add to the new region was sent again early.
`a_tablets_early_add_brings_no_capture_back_into_a_deleted_regions_feed` is expected to fail.

**Since then** a copy that `backup` made [serves no tablet until its restore](tablets-met-an-unrestored-backup.md). So a tablet's add does this only on a snapshot that is put back in place. An early write of the back office still does on any copy.
