# A delete missed a region that the tablet didn't know yet, or had only read

**How it showed.** The back office copied a capture to another region and moved its offline tablet there. The tablet deleted the capture and synced, and
then returned it. The same happened to a re-imaged tablet whose token named an earlier region. And one that had only downloaded its old captures
didn't delete them in that region after it had left it. An independent tester of the core found all three.

**Cause.** A delete chose its regions once, from what the folder knew at that moment.

**Fix.** Each poll's reply confirms that the regions were still right for the writes that the cloud had by then. When the first region changes, the deletes since are
logged in the new one too, unless their keys were added there. The same step lists the old region's records under the device's name, as if its log had forgotten them.
The saved state says which region has been handed the deletes, so a crash repeats the step and a second move doesn't.

**Test.** The field tests in `handover.rs`.

**What lost.** The cloud knows every region that a device has written to, and could repeat a delete in all of them. But regions have no common order, so a delete that
was uploaded late could end a newer capture in another region. A folder that has never seen a former region therefore still sends it nothing:
`it_does_where_the_folder_has_never_seen_that_region` is expected to fail. Sending every delete to the region that a token names was rejected too, since an upload makes a deleted region
exist again.

**Cost.** A delete that was uploaded, with no poll answered after it, follows the tablet even if the back office has written that id to the new region in between.
The saved state has a new field at its end, which earlier releases ignore.
