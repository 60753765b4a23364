# A capture that was sent again undid a write to the restored store

**How it showed.** An independent tester of the operator's tools upserted a capture's id on a backup, and let its tablet sync before `restore --lost-store`. The old capture replaced the upsert for good. A delete was undone in the same way.

**Cause.** The backup logged the capture as a new write, and the restore found it logged already.

**Fix.** The restore notes each id that the back office wrote, and that a write of the lost history was then logged over. It logs the back office's last upsert or delete of it again, with any later patch. That entry used to carry only patches, and promotions now see it too.

**Test.** `what_a_tablet_sends_again_before_the_restore_undoes_no_write_of_the_back_office`. The tester's script failed before.

**Cost.** If there are such ids, the restored log since the backup is read once more for each 4,096 of them. A record that an import wrote there is not written again.

**Without the lost store it stays open.** The operator deletes the id again, and the tablet then sends its capture again. Take a second run in which the tablet first made that capture after the delete. The store and the upload have the same bytes in both, and there the capture must stay.
Only the tablet knows, and it can't say whether its receipt was for a delete or for a promotion, which the operator has to make again from that very capture. So such deletes have to be repeated after the tablets have synced.
`nor_does_it_after_a_restore_without_the_lost_store` is expected to fail.

A write counts as sent again only if the lost log's date for it is no later. Without that, two stores that had run side by side would have a capture deleted that came after the delete: `a_capture_that_the_restored_store_had_first_stays_as_it_is`.
So a calendar on the backup that is behind by more than the time between the two sendings leaves the write undone, as another tester showed. That test and the one for an import, the last two in `restore/early.rs`, are expected to fail.

**Since then** a copy that `backup` made [serves no tablet until its restore](tablets-met-an-unrestored-backup.md), so the import and the slow calendar are left only for a snapshot that is put back in place.

The case without the lost store was looked at again, and stays open. By the argument above no change of the cloud alone can fix it, so none can for tablets of earlier releases. Today's tablet does know which of its writes were once confirmed.
If uploads said so, the cloud could log such an add as overtaken wherever the back office has written its id since the restore. That needs a new field in the sync protocol, a search of the log in the path of an upload, and uploads that are split by their effect.
It was not built, and no code was tried: it would have changed every upload's path just before a release.
