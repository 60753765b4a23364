# Paging across a move skips a new capture

**How it showed.** An independent test of the fixes of searches found it: a page showed another region's record of an id, the tablet left that region, and no later page had its own capture of that id.

**Cause.** `Plan::search` pins an id by looking only in indexes, so a capture that isn't indexed yet passes for the record that has moved.

**It is open.** No fix has been tried yet.

**Test.** `tests/faults/queries/paging_across_a_move_skips_a_new_capture.py` is expected to fail.
