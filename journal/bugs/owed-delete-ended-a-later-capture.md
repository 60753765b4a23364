# A delete that a backup owed ended a later capture

**How it showed.** Uploads stepped over a delete whose file was away, and the tablet's folder was backed up. The app added the key again, and the cloud confirmed it. Then the backup was restored with
its file. It logged the delete again, which erased the later capture in the cloud and on the tablet. An independent tester of the fixes for old disks found it.

**Cause.** A delete that was logged again was sent unasked. Asking would not have helped: the cloud judged by receipts, and a device's add makes no `Touched` unless it replaces a record.
So a delete that a backup learned of from a gap could end a later held capture too.

**Fix.** Each delete that is logged again is asked about, as such adds are. The question names a logged write after which any add is sure to be later than the delete: the one before it in its own stream, or else the first
one after it. The cloud finds the device's last add of the id through its index of ids, and orders the two by the receipts. If the add is later, a stand-in takes the delete's turn.

The simulator then showed that one failed read of the store left an inquiry unanswered, and the writes went unasked. A tablet now asks four times, if the cloud keeps generations:
`nor_does_it_if_the_cloud_fails_to_answer_for_it_at_first`. It still gives up then, so that damage to a region's published state holds up no upload.

**Tests.** `a_delete_that_a_backup_owes_ends_no_later_capture`, and `a_backups_delete_ends_the_capture_that_it_was_meant_for_and_no_later_one` in 48 forms.
`a_delete_that_is_sent_late_ends_a_capture_from_before_an_imaging` shows that a delete is still sent when no disk has gone back.

**What failed.** Held captures' receipts wait for a version, so the first fix ordered those by the newest marks. An independent tester of it showed that those are archived after 16 opens. The node now takes in the whole log first,
and reads the waiting receipts: `a_backups_delete_ends_no_later_held_capture_after_many_opens`.

**What lost.** Going by `Touched` would drop the delete of a held capture that the back office has promoted meanwhile, on a tablet that never went back. Going by content can't tell a later capture from one
that the tablet has forgotten. A write before the delete in another stream proves nothing, since the disk may have gone back between the two.

**What is left.** The add must still be in the cloud's log: `nor_does_one_that_it_owes_once_the_log_has_expired` is expected to fail. After that, a record doesn't say who wrote it or when. Keeping that would take
a receipt for every capture, for good. Nor is the delete left out if it opens its stream and the backup is from before any later write was confirmed: that is the case of
[a stream that the cloud has never seen](disk-from-before-a-step-over.md).

**Cost.** One more request before deletes that are sent late, for which a node reads the slots that mention their ids. About 25 bytes of the ledger for each write that is logged again, until it is confirmed. Neither was timed.
