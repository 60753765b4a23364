# A delete erased a new file, and a share or a late write brought a deleted one back

## How it showed

Independent tests of files and of the clients found it in plain use. A delete by age erased manuals that were put while it ran, and behind a balancer also after it had returned.
A share, a slow write or a tablet's repeat brought back photos that were deleted for good. A second share didn't renew an age, and a killed node's draft outlived the delete.

## Cause

Nothing recorded a delete or ordered it among a name's other calls. A delete listed first and removed later, in a job that each node ran for itself.

## Fix

[Marks order each name's calls](../order-of-files.md), and a delete by age is a series of plain requests. A delete also removes the drafts of the copies that it ends.

## Test

`files` in the node's tests, and the simulator's racers, which check that each name's calls have an order. In `tests/faults/files`: `delete_by_age_erases_a_file_that_was_just_put`, `files_delete_goes_on_after_it_has_returned`,
`sharing_again_does_not_renew_a_files_age`, `deleted_photos_are_shared_by_a_review_job`, `slow_copy_of_a_put_brings_a_deleted_file_back`, `deleted_photo_is_sent_again_and_shared` and `deleted_file_stays_in_a_killed_nodes_draft`.

## Cost

A mark for each write, and more reads: see the design. Deletes are refused while a node of 0.5.0 runs, and a delete of over 10,000 files needs pages.
