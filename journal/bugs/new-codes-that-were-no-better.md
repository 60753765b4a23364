# Tablets downloaded new codes that were no better

**Found by** an independent test of sync.

**How it showed.** A region's records left three dimensions at zero, and a tablet shared frames with noise in those. Each further frame in a hot cell cost every tablet up to 520 KB. Six hundred all but equal frames made them download the region again, half as large again.

**Cause.** The encoder's first pass condemned the cell's ordinary codes, and its second made them again just as coarse. The recall check added bit after bit to the region, though none of them helped.

**Fix.** A new code replaces an old one only if its error is under 0.7 times as large. A region takes bits only if a sample with those bits is within the limit, and then [gets them in slices](../finer-codes-in-slices.md#how-finer-codes-travel).
One more frame now costs under 1 KB, and the 3,000 captures with the equal frames 2.7 MB in place of 29.

**Cost.** The cloud still reads such a cell's originals for each frame, and throws the new codes away.

**Tests.** `tests/faults/answers/each_capture_in_a_hot_cell_resends_the_cell.py`, `few_frames_have_the_whole_region_encoded_anew.py` beside it, `a_code_that_seems_too_coarse_is_replaced_only_by_a_clearly_finer_one` and `frames_whose_near_ties_no_bits_mend_cost_their_region_none`.
