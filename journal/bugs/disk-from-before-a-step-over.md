# A ledger that went back, or was lost, never sent the writes that uploads had stepped over

**How it showed.** In the simulator, uploads stepped over an unreadable add, and then the disk went back to a backup from before that. The add was intact, lay below
its stream's mark, and counted as confirmed. An independent tester of the first fix lost it again by letting a poll through before the first upload. Reading the code gave the same for a
delete, and for a lost ledger. The simulator then showed an old disk that sent the end of a stream under its first name, and so brought back a capture that had been sent late and deleted.

**Cause.** Only the ledger knew that the mark had passed a write, and that it had been logged again.

**Fix.** The cloud keeps each stream's gaps, and gives them with an open's first poll and first marks. Where a stream's end was passed, its own mark shows that. Receipts don't retire such a write.
The tablet asks how its id stands, and sends it unless that would undo a later write. If the cloud has a higher generation than the ledger, it asks the same about its other unsent writes.
An add that the cloud has already is replaced by a stand-in, a delete of an unused key. So marks and receipts work as ever, and the store needs no new entry.

**Test.** `tablets::passed`, and `nor_does_it_if_the_capture_was_the_last_of_its_stream`, in the field tests.

**What failed.** The first fix went by the generation alone: if an open's first upload met a higher one, the tablet asked about every add that the marks had confirmed. That missed a poll's receipts,
a backup from the middle of an open, and a lost ledger. It also doubled held captures that the cloud had erased, and took a delete from before an add for one after it.

The second at first counted every receipt after the last logged write. The simulator showed that the back office's earlier upsert then made an old disk drop its delete, so only those after the
device's next write count. It also showed a backup that owed an add already, in the same generation. So each add that is logged again is asked about too.

The simulator showed two more mistakes in that. Writes that were made after the disk had gone back, in an open with no link, were asked about with the old ones. If the back office had written
their id meanwhile, a delete was left out, and the add after it went only to the feed. Nothing tells a new stream from an old one that the cloud lacks. So there no receipt counts against a write.
The cost was that a capture of such a stream which was sent late and deleted was live again. And a tablet's own delete that had expired passed for another's, which ended the absent add after it. So receipts count only from a write after which none has been forgotten.

**What lost.** Holding downloads back until an upload is answered stalls a tablet whose uploads are blocked. A list of passed writes beside the ledger is only one more copy of the ledger.
Asking about every kept add after a lost ledger would double all the held captures that the cloud has erased.

**Later.** The simulator and an independent tester of these fixes showed that a capture which was sent late and deleted since reached the feed again from an old disk. If the cloud had never seen its stream, it was also
live again, or replaced its correction. All had one cause: a write that was logged again lost its name, so the cloud couldn't say that it had it, and the tablet had to guess from receipts. Counting those against adds alone
was tried, but a key that the app made anew after the disk went back then went only to the feed.

Now a frame ends with the first name of each write that was logged again, and an inquiry looks for that name in the log. It also looks at the mark of the name under which the add would have been overtaken.
The tests are `nor_is_that_capture_in_the_feed_twice`, `one_from_before_stays_deleted_though_the_cloud_has_never_seen_its_stream`, `an_old_disk_brings_back_no_capture_that_was_deleted_or_corrected_while_it_was_absent` and
`an_old_disk_repeats_no_delete_that_was_sent_late_though_its_stream_is_unknown`. A [delete that a backup owed](owed-delete-ended-a-later-capture.md) needed one more fact.

An independent tester showed that this fix lost a capture which had been corrected twice. Only the last delete and add had been sent late. So the old disk sent the first delete, and then left out the add that used to mend that.
A question now names the key's last write too. If that has been sent late, an earlier delete is left out, and an earlier add goes to the feed alone: `an_old_disk_leaves_the_last_of_several_corrections_that_was_sent_late`.

That tester also found two doubles in the feed. An add that was logged again behind its delete wasn't asked about, and one that was overtaken after being logged again took its name there from the new one.
Every write with a first name is now asked about, and is overtaken under that name: `a_backup_doubles_no_correction_that_it_owes_and_no_capture_that_was_overtaken`.

The simulator then timed out on a re-imaged tablet with 200 unsent captures and their deletes. Each inquiry ended at a key's second write, so each key took two requests. A delete against which only its name can count
now shares an inquiry with its add: `a_new_image_asks_about_many_captures_and_their_deletes_at_once`.

A stand-in for each first name, in a stream of its own, was weighed. Its receipt would outlast the log, but it would add streams, gaps and versions to every late upload, where a field at a frame's end changes nothing else.

**What is left.** First names go with the log. After that, the store and the old disk are the same whether the capture had been sent or was deleted while it was still owed, and in the second case the feed lacks it. So it is sent:
`it_is_once_the_log_has_expired` is expected to fail.

An old disk's delete that opens a stream which the cloud has never seen, and that was never sent late, still ends a later capture: `an_old_disks_delete_ends_no_later_capture_though_the_cloud_has_never_seen_its_stream`
is expected to fail. Counting the device's adds from the write before it, in whatever stream, was tried. That passed the test, and failed `a_delete_that_is_made_after_the_disk_went_back_ends_what_the_lost_one_had_added`:
a delete that had returned was dropped. In those two histories the disk and the store differ only in a stream's random name, so no rule serves both. The lost disk would have to keep the name of each absent stream and tell the
cloud, which takes a new entry in the store. That was not built.

A capture that the cloud says has ended leaves searches at once, though the tablet may lack the version that ended it: `an_old_disk_searches_a_passed_capture_until_the_version_that_deletes_it` is expected to fail.
Leaving it to the receipts was tried. That passed the test, but three others then found a deleted capture for good, or none in the feed: the receipt that ends it may have come before the answer, or before its stand-in's.
The simulator has shown the other order too, in one of 4,000 seeds with old disks and outages made frequent. The version comes first, and the deleted capture is searched until an upload is answered.
Holding downloads back for that lost, as above.

Before format 3 the store keeps no gaps: `an_old_disk_sends_a_capture_that_was_passed_before_the_store_had_format_3` is expected to fail. [Stepping over nothing](late-upload-doubled.md#before-format-3) on such a store was tried.

**Cost.** The state keeps up to 64 gaps for each device, and drops the oldest stream's beyond that. Each write that is logged again takes about 15 bytes more in its frame. A few requests for the questions, and a version for each stand-in in a region that holds.
A backup's delete is left out if the back office has since overwritten its id. Until the store has format 3 there are no gaps.

**Still open: the poll that wins.** An independent tester of the last fixes restored a backup that owed a correction. In 3 of 60 runs, and always with uploads held up by 0.4 s, the first poll was answered first and the correction reached the feed twice. In a region that holds, the capture also left its tablet. Earlier builds do the same.
It was found in the last check before the release, is not traced beyond that race, and no fix was tried. `nor_does_it_if_its_first_poll_is_answered_before_its_first_upload` is expected to fail.
