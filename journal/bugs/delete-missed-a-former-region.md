# A delete missed a former region that the folder knew too little of

**How it showed.** A tablet that was imaged again, or restored from a backup, deleted a capture, and its record stayed in a former region with nothing pending. So did the back office's copy
in a region that the tablet was moved through between two syncs. None of that needed a fault. Independent testers and the promise check found five forms, and 93 random failures that nobody shrank.

**Cause.** The folder guessed which regions might have an id, from its own logs and from what it had downloaded. It asked the cloud only once, when it was new.

**Fix.** Every delete goes to every region that has been the device's first. An upload with deletes names the list that it knows, and the cloud turns it away if the list is another.
The tablet then repeats the deletes that the cloud lacks, wherever its log has no word of their keys. A delete that the cloud has is never repeated, nor one whose key has a later add that the cloud may have.
A correction's deletes go up before its add, since the back office may copy the add to one of those regions.

**Test.** Six tests of `handover.rs` that were expected to fail, and the random orders of `roaming.rs`.

**What failed.** The random orders found these in the first drafts:

- A delete that was in flight to a former region, when the tablet heard that this was the first again, was repeated by neither log.
- A second region that had been the first showed the deleted record. Polls now name the write regions at each open and after each move.
- Two requests were too few to get a correction's delete ahead of its add, and the copy of the add was ended.

An independent tester found three regressions in the fix:

- A repeat that had waited for room ended what the back office wrote meanwhile: `a_delete_that_had_no_room_to_be_repeated_ends_no_later_write`.
- A repeat for a region that a restore had forgotten failed every sync. Such a log now counts as confirmed: `a_repeat_fails_no_sync_once_the_store_has_forgotten_its_region`.
- A move that was undone before its handover hid later records, and a later move there ended them: `a_move_that_was_undone_hides_and_ends_no_later_record`.

**What lost.** Logging each delete in every known region when it is called needs the same catching up for the unknown ones, and takes a sync of the disk for each region while the app waits.
Keeping the list in the folder would save a request's few bytes, and give a backup something else to be wrong about.

**What is left.** A record that the back office copies to a region after the delete was logged there is a later write, and stays. If the link carries a correction's add and fails its delete in another region,
and the back office copies the add there before the next sync, that copy is ended. The capture itself stays. Before store format 3 the folder still guesses, since a delete would [revive a deleted region](delete-revived-a-region.md).
A repeat leaves the disk's reserve alone. So on a nearly full disk it is dropped once the delete is confirmed.
Of 15,000 new random orders one failed: a link was lost between the delete's upload to the first region and to a former one, and the back office then copied the record from there to a new region.
Repeating a former region's plain deletes would reach that copy, but the first region may have had them long before, and a later write since.

**Cost.** A delete is logged and uploaded once for each of the last 32 former regions, and the sync that repeats it makes one more round of polls. A tablet that has never been moved pays 40 bytes for each upload with a delete.
