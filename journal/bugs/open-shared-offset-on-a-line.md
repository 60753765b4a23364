# Queries that share an offset lose recall among records on a line

**Found by** an independent test of the search by planes. Release 0.4.0 has it too.

**How it shows.** The records lie on a line, under l2. A kind has 20 different queries, which share an offset that no record has. Of 1,800 such kinds, 19 had a recall under 0.95, and the worst 0.585. Release 0.4.0 had 24, and 0.45.

**Cause.** Every residual has the same signs or their opposite. So the one-bit estimate's error with the offset is one draw for the whole index, and past 2.4 standard errors it hides the hits on one side of each centroid.
Calibration asks only for stored records, which have no offset.

**Lead.** Reranking knows each estimate's true error. A search whose errors are all far out on one side could widen its margin.

**Test,** expected to fail: `tests/faults/recall/queries_that_share_an_offset_lose_recall_on_a_line.py`.
