# A confirmed delete followed a moved tablet, and destroyed its correction

**How it showed.** A tablet corrected a capture, by a delete and an add, and both were confirmed. The back office copied the correction to a new region and moved the tablet, which then
deleted it there. An independent tester of the core found it. The promise check had seen the same cause as confirmed deletes that were pending again after a move.

**Cause.** It was [our own fix](delete-missed-a-new-region.md). A tablet couldn't tell whether a delete had been logged before its move or after, so it handed on all that no poll had seen confirmed. An
idle poll is held for ten minutes, and an offline tablet has none.

**Fix.** Only a delete that the cloud lacks follows. So that one made after the move is still lacking when the tablet hears of it, an upload with a delete is logged only if its region is still
the first. Otherwise the reply brings the news.

**Test.** `a_delete_that_was_logged_before_a_move_is_not_pending_again_and_ends_no_correction` and `a_delete_follows_a_tablet_that_restarts_between_its_upload_and_the_news`.

**What lost.** Leaving out only the deletes with a later add would still have ended a record that the back office wrote afterwards. A poll before each delete works with any cloud, but
delays it by a round trip, so it is made only where replies show a store before format 3.

**What failed.** An independent tester of this fix found that it had at first no such poll, so no delete followed on an earlier cloud. And a delete of the key that the new region had confirmed long ago was taken
for this one: `a_delete_follows_a_tablet_though_the_cloud_turns_no_upload_away` and `a_delete_follows_a_tablet_to_a_region_where_it_has_deleted_that_key_before`.
Deletes that a disk error kept from following were sent and then forgotten, so the tablet now remembers until its restart where they began.

**Cost.** One more read of the control log for an upload with a delete, and one more request after a move. Until the store has format 3, deletes wait for one poll, and miss the copy if that fails.
