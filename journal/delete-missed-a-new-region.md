# A delete missed a region that the tablet didn't know yet, or had only read

**How it showed.** The back office copied a capture to another region and moved its offline tablet there. The tablet deleted the capture and synced, and
then returned it. The same happened to a re-imaged tablet whose token named an earlier region. And one that had only downloaded its old captures
didn't delete them in that region after it had left it. An independent tester of the core found all three.

**Cause.** A delete chose its regions once, from what the folder knew at that moment.

**Fix.** Each poll's reply confirms that the regions were still right for the writes that the cloud had by then. When the first region changes, the deletes since are
logged in the new one too, unless their keys were added there. When it leaves a region that it has written to, it lists that region's records under its name, as if its log had forgotten them.
The saved state says which region has been handed the deletes, so a crash repeats the step and a second move doesn't.

**Test.** The field tests in `handover.rs`.

**What failed.** The first fix lost data in two ways. A tester of it restored a folder from a backup: its pending delete, which the cloud had taken long before, followed the tablet and ended a later
capture. And the simulator moved a tablet there and back, so that the handed delete came home after the key's next add had expired. Now a delete follows only if the marks of this open showed that the cloud
lacked it, and only once, and never to a region that may have had an add of its key. So one that was uploaded just before a restart, with no poll answered, stays behind as it did before:
`a_delete_follows_a_tablet_that_restarts_between_its_upload_and_the_news` is expected to fail. Such a folder is the same as a backup of it, so only the cloud could tell the two apart.
The tester also found that records seen while the region was second went unlisted.

**What lost.** The cloud knows every region that a device has written to, and could repeat a delete in all of them. But regions have no common order, so a delete that
was uploaded late could end a newer capture in another region. A folder that leaves its token's region before it has downloaded that sends every delete there too.
That was rejected at first, since such an upload [made a deleted region exist again](delete-revived-a-region.md). A re-imaged folder still knows of no other former region, and has never shown a record of one:
`it_does_where_not_even_the_token_names_that_region` is expected to fail. Having the poll list them has not been tried.

**Cost.** A delete that was uploaded, with no poll answered after it, follows the tablet even if the back office has written that id to the new region in between.
A tablet that was moved before its first download logs each delete twice from then on.
The saved state has a new field at its end, which earlier releases ignore.
