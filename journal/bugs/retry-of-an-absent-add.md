# An add that was retried while it was absent arrived twice

**How it showed.** The app sent an add again while the file with its first try was missing. An independent tester of the tablet found it.

**Cause.** The key of an absent write is unknown, so the retry is a new write. The first was left out later only if uploads had passed it and its payload was spelled alike.

**Fix.** While writes are absent, an add is compared with the region's record of its key. An unsent first try that comes back is left out also if no upload has passed it,
and is compared by value. A held capture has no record, so the cloud is asked about each add of that time before it is sent. If it holds the same capture, [a stand-in](disk-from-before-a-step-over.md) goes instead.

**Test.** `a_held_add_that_is_retried_while_it_is_absent_arrives_once` and its neighbours in `tablets::reused`.

**What failed.** Reading the fix showed a stand-in for a capture that had gone with its region, or with a store that went back:
`such_a_retry_arrives_if_the_first_has_gone_with_its_region_or_with_the_store`.

**What lost.** A conflict for every add with a key would let one missing file stop all such adds. Keeping the keys in the ledger would narrow that to the right ones, but an app answers a conflict with
a new key, and the feed has the capture twice all the same.

A retry after a move still reaches both regions' feeds: `an_add_that_is_retried_in_another_region_while_it_is_absent_arrives_once` is expected to fail. The former region could be asked too, but
a stand-in would leave the new region's receipt to say that it has a capture which it lacks. And a key that has left the tablet with its region is free, so the second may be a new capture that must not be dropped.
That test's steps give two captures with no file missing too, as `a_key_is_free_once_its_capture_has_left_with_its_region_and_not_before` shows. So no fix to the outage can pass it.
The outage alone doubles a first try that was still unsent: `so_does_one_that_was_still_unsent_at_the_move` is expected to fail, and no fix has been tried.
Failing such an add with a storage error was built and run. It keeps the double out, but an absent write's key is unknown, so every new key fails alike until a former region's file is back.

**Cost.** While captures are absent, each add takes a look at the replica, and each upload a request more. Uploads don't overlap then.

## Corrections

The last promise check found that a correction was still doubled by such a retry, if its delete's file had been missing when it was made. Both causes put a delete between the two tries.

- A key stayed on the list of absent deletes after its delete had been logged again, so each retry logged one more. It now leaves the list.
- A delete that the correction had overtaken still counted as one that later adds must wait for, and was logged again before the retry. Once the cloud has a later write to its key, it is never sent.

The first change alone would have lost the delete where it is unsent and absent too, as the retry overtakes it. That already happened after one outage. So the ledger also lists the records with an unsent delete
and an add after it. The delete that is logged for those is a *precaution*: the two tries are compared across it, and the cloud is asked about it as about its add, in case only a reply was lost.

The tests are `a_correction_whose_delete_was_absent_arrives_once_if_it_is_retried_in_a_later_outage` and those of `tablets::corrections`. The cost is a byte more for each listed record, and eight for each precaution.

Seven hundred random histories of one key, with retries and missing segments, then failed 15 times instead of 71. Shrinking those showed two more causes. A key stayed on the list after its delete had come back.
And an add that the app had deleted was taken for the first try of its correction, and so went to the feed unasked, though it was itself a retry.

That still happens if the correction is uploaded first, and `so_does_one_that_its_correction_has_overtaken` is expected to fail. The cloud holds only an id's newest capture, so by then it can't say that it had the first.
No fix was tried for it.

Of 1,200 such histories 13 still double a capture. Twelve shrink to a correction or a delete with two or more files missing in turn, and not all of those are traced. The other is a kill just after a held retry:
only the ledger says that the cloud must be asked about it, and that had yet to be saved. An open could suspect every add that the ledger hasn't seen. That was found too late to be tried, and
`a_held_retry_arrives_once_though_a_kill_follows_it` is expected to fail.
