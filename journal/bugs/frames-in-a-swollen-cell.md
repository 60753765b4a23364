# Frames that came one at a time into a swollen cell lost recall

**How it showed.** A reading of the journal suspected it, and a new test confirmed it: near-duplicates in a cell of 25 times the records that the encoder compares got a recall of 0.65.

**Cause.** New records were compared with an even sample of such a cell, which seldom held their near-duplicates. So both kept coarse codes.

**Fix.** Half of the sample is now the settled codes nearest to the fresh points, each point in turn, so that a flood of copies can't fill it. The same data gets 0.99.

**Test.** `frames_that_come_one_at_a_time_into_a_swollen_cell_keep_recall`.

**Cost.** A version that writes to a swollen cell decodes all its codes once, a few hundred at a time.
