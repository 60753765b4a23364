# A delete missed a region that the tablet didn't know yet, or had only read

**How it showed.** The back office copied a capture to another region and moved its offline tablet there. The tablet deleted the capture and synced, and
then returned it. The same happened to a re-imaged tablet whose token named an earlier region. And one that had only downloaded its old captures
didn't delete them in that region after it had left it. An independent tester of the core found all three.

**Cause.** A delete chose its regions once, from what the folder knew at that moment.

**Fix.** When the first region changes, the deletes that the cloud lacks are logged in the new one too, unless their keys were added in another region. The cloud turns away an upload with
deletes from a tablet that doesn't know of its move, so "the cloud lacks it" is exact, also after a restart. When a tablet leaves a region that it has written to, it lists that region's
records under its name, as if its log had forgotten them. The saved state says which region has been handed the deletes, so a crash repeats the step.

**Test.** The field tests in `handover.rs`.

**What failed.** The first fix lost data in two ways. A tester of it restored a folder from a backup: its pending delete, which the cloud had taken long before, followed the tablet and ended a later
capture. And the simulator moved a tablet there and back, so that the handed delete came home after the key's next add had expired. So a delete follows only if the marks of this open showed that the cloud
lacked it, and never to a region that may have had an add of its key. The tester also found that records seen while the region was second went unlisted.

The second handed on each delete that no poll had seen confirmed, which [destroyed corrections](old-delete-ended-a-moved-correction.md). It also missed a delete that was uploaded just before a restart,
and one whose tablet was moved again before it could send it. Another independent tester of the core found the last.
An independent tester of the tablet showed that a delete was left behind if it couldn't be read at the move. The handover now stays unfinished while such a one is awaited.

**What lost.** The cloud knows every region that a device has written to, and could repeat a delete in all of them. But regions have no common order, so a delete that
was uploaded late could end a newer capture in another region. The tablet [now repeats it](delete-missed-a-former-region.md), since it knows the order of its own writes.

A tester of the third fix found that a delete made while an earlier handover waited didn't follow the next move. Such a delete is now logged in the region that waits too.
The same tester showed that a correction's delete stopped following once its add was in another region than the one that is left. Handing it on regardless was the second fix, which destroyed corrections.
Now only an add that the cloud may have stops a delete: `a_corrections_delete_follows_a_second_move_while_both_are_unsent`.
Having an add make any unsent delete of its key follow first mended the held form. But an independent tester had such an add refused on a folder from a backup, whose old delete then ended a later capture.
That was taken out, and `a_corrections_delete_follows_though_its_add_is_held_in_the_new_region_first` is expected to fail.

An independent tester showed that former regions which were learned before a waiting handover made it drop every delete, as they may have had any key. They are now learned after it, and such a log
stops no delete: `a_reimaged_tablets_delete_follows_though_it_hears_of_former_regions_first`.

After a restart the copy showed until an upload was answered, since the folder can't tell an unsent delete from a backup's. It is now hidden meanwhile, which can be undone:
`a_delete_hides_the_copy_after_a_restart_though_no_upload_gets_through` and `a_backups_delete_hides_a_later_capture_only_until_the_cloud_is_asked`.

A restart while deletes have no room to follow leaves them behind: `a_delete_that_had_no_room_to_follow_does_so_after_a_restart` is expected to fail.
Saving where those deletes begin, in the state file, was built, and passed that test. But a backup from that time then made the delete again after the tablet had, and ended a later capture:
`a_backup_of_a_delete_that_had_no_room_to_follow_ends_no_later_capture` failed with it. The restarted folder and the restored one have the same bytes. Holding the deletes back instead would keep every later capture from the cloud.

**Cost.** A tablet that was moved before its first download logs each delete twice from then on. The saved state has a new field at its end, which earlier releases ignore.
