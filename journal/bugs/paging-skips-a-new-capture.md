# Paging across a move skips a new capture

**How it showed.** An independent test of the fixes of searches found it: a page showed another region's record of an id, the tablet left that region, and no later page had its own capture of that id.

**Cause.** A cursor took every hit with an own id for a capture that may move, unless an index of another region had that id. It overlooked captures that no index had yet, and those that were added after the page.

**Fix.** A hit from a region's replica never moves, so the cursor always knows it by its region too. The look for a capture's namesakes covers all of each region.

**Test.** `a_new_capture_is_shown_though_a_page_had_its_id_in_a_region_that_the_tablet_has_left`, and `tests/faults/queries/paging_across_a_move_skips_a_new_capture.py`.

**Cost.** A lookup in each region for each hit with an own id.
