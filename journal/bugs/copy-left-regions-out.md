# A copy of a damaged backup left whole regions out

**How it showed.** An independent test of the operator's tools: one bit flipped in a backup's control log. The copy for the restore exited 0 without a region, which then came back empty. A backup that had lost a checkpoint or a floor couldn't be restored at all.

**Cause.** The regions came from the control slots that could be read. Mending took no missing checkpoint or floor.

**Fix.** Past damage, the regions come from a listing. A restore takes from the lost store any checkpoint of a slot that the backup has, and any floor that keeps all its slots.

**Test.** `a_copy_of_a_backup_has_every_region_whichever_slot_of_the_control_log_is_damaged` and `a_checkpoint_or_a_floor_that_the_backup_has_lost_is_taken_from_the_lost_store`.

**Cost.** A backup opens the copy's control log once more.
