# A tablet's delete made a deleted region exist again

**How it showed.** A tablet deleted a capture that it had made in a former region, which had been deleted since. The region then existed, and
its next use missed the collection's capture mode. An independent tester of the operator's tools found it.

**Cause.** Every upload counted as a write that makes a region, also one with only deletes.

**Fix.** In a deleted region such an upload is logged by an entry of store format 3 that leaves it deleted.

**Test.** `a_delete_does_not_make_a_deleted_region_exist_again`.

**What lost.** Changing what an ordinary upload means would have nodes of two releases disagree about one log. Moving only the mark gives the tablet
no receipt, so its delete would hide a later record with that id.

**What is left.** `a_delete_makes_no_deleted_region_exist_again_before_format_3` is expected to fail. Not logging such an upload before format 3 was tried, and the region then stayed deleted. But the reply's mark doesn't
move, and a tablet of any release takes that for a failure and sends the delete for ever, so none of its syncs would succeed. Every entry that earlier nodes can read and that gives a receipt makes the region exist.

**Cost.** An upload with only deletes always goes through the region's writer. A store before format 3 keeps the bug.
