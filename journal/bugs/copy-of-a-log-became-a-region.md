# A copy of a log became a former region

**How it showed.** An independent tester of the clients ran `cp -r captures/r captures/r.bak`. Each capture was then found twice, one that the cloud deleted stayed in searches, and every sync
failed as if the token were refused. Commit c35b7ec has it too.

**Cause.** Any folder in `captures/` with a valid name was opened as the log of a region of that name.

**Fix.** Every release has written the region's name in each entry, and nothing read it. A folder is now passed over, with a warning, if its first entry names another region and so does its last add.
Deletes don't count, as earlier builds made them in the copy too. A folder is never passed over if its region is assigned, is known to have been the device's first, or can't be read. `verify` and `export --device` choose alike.

Comparing streams with the other logs was the first idea. It fails once the original has trimmed the writes that the copy has, which is when the copy's deleted captures would come back.
The saved list of first regions can't decide alone, as earlier releases have none.

**Tests.** `a_copy_of_a_log_is_not_taken_for_a_former_region`, and `a_former_regions_log_that_began_as_a_copy_keeps_its_captures` against passing over too much.

**Cost.** An open reads 21 KB of each former region's log, and a copy's newest segment. A wipe leaves the copy alone, as it does one in any other place.
