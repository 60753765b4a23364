# A backup had a new region's name and tablets, but not its log

**How it showed.** A region that holds its captures was made during the copy. In the copy it shared them, and `verify` said "sound".

**Cause.** The list of regions was read at the start, and the control log copied at the end.

**Fix.** The control log is copied first, and the regions are those that the copy names. If the collection was fixed or the format switched
meanwhile, it goes round again. Copying new regions in a second round was the other option, but a tablet could then still be newer than its region's mode.

**Test.** `a_region_that_is_made_during_a_backup_is_in_it_with_its_log_or_not_at_all`.

**Cost.** A backup has tokens and keys as of its start, and no longer as of its end.
