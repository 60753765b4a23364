# Queries that shared an offset lost recall among records on a line

**Found by** an independent test of the search by planes. Release 0.4.0 has it too.

**How it showed.** The records lie on a line, under l2. A kind has 20 different queries, which share an offset that no record has. Of 1,800 such kinds, 19 had a recall under 0.95, and the worst 0.585.

**Cause.** Every residual has the same signs or their opposite. So the one-bit estimate's error with the offset is one draw for the whole index, and past 2.4 standard errors it hides the hits on one side of each centroid.
Records on a plane, or in a few dimensions, have few draws likewise. Calibration asks only for stored records, which have no offset.

**Fix.** A leaf now knows how many draws its rows have. Two residuals with a cosine `c` have errors that correlate by `(asin c − c) / (π/2 − 1)`, and the mean square of that over 276 sampled pairs is one over the number of draws.
With under 32, the leaf's standard errors count for up to 1.8 times as much, which makes the margin 4.3. The factor is the fourth root of `32 / draws`. That follows the margin at which a chi-squared of so many degrees
loses 5% of the hits once in about 10,000 kinds: 2.8 for 16 draws, 3.3 for 8, and 3.9 for 4 or fewer. Nothing in it comes from data. The worst of 600 kinds went from 0.325 to 0.985.

**An option that wasn't built.** The first lead was to search again if the hits' own errors are all large. But ten near-copies would set that off in one search of twenty, and a second bit's errors hide the first's.

**Cost.** The correlation grows as the cube of the cosine, so only leaves that are flat, or mostly copies of a few things, get a wider margin. The factor takes the place of a stored radius that nothing read.
Leaves from before this fix keep the usual margin until they are rebuilt.

**Tests.** `tests/faults/recall/queries_that_share_an_offset_lose_recall_on_a_line.py` and `only_members_that_span_few_dimensions_get_a_wider_margin`.
