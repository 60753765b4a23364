# Paging across a move skipped another region's record

**How it showed.** An independent test of the clients: a page showed an own capture. The tablet then left that region, and no page showed another region's record of that id.

**Cause.** The cursor took any record of that id for the capture that had moved.

**Fix.** If another searched region has the id when a capture is shown, the cursor knows the capture by its region too.

**Test.** `another_regions_record_of_an_own_id_is_shown_though_the_tablet_moves_between_pages`.

**Cost.** None.
