# Read errors that lasted through an open cost hours of download

**How it showed.** A disk refused an index's journal or pages while the tablet started, and gave them again later. The open had dropped those records for good, so they were downloaded again.

**Cause.** An open can't wait to see whether an error passes, and it committed its repair. Only [a file that wouldn't open](one-failed-open-erased-a-file.md) was spared, and only until the next open or change.

**Fix.** Every repair that drops records after a refusal is provisional, at an open or in upkeep. The verdict moves to the one moment that needs it: the start of the download that would replace those records. Until then the tablet
asks for the refused files again, and opens the replica anew when one is given. An earlier try failed because the daily check rewrote the journal, which ended the provisional state.

The old rule spared files only if the disk had room for a second copy of the index, which a full tablet seldom has. Giving up now frees the files before the download is admitted, so that rule is gone.

**Tests.** `records_outlast_an_open_at_which_every_page_is_refused`, `records_that_the_disk_refused_at_an_open_come_back_without_a_download`.

**Cost.** A real bad sector that costs records stays in its file until the next download, and each open until then repeats the repair.
