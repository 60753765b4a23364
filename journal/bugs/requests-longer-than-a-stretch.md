# A comparison's request didn't fit between two cuts

**How it showed.** After 50 days away, with a third of 30,000 small records changed, a tablet gained nothing at 64 kbps with a cut every 1.2 s.

**Cause.** A reply resumes at any byte, but its request is sent again whole. One that named 8,192 scattered records was tens of kilobytes long.

**Fix.** A request names at most 512 spans of records, cells or anchors. Shrinking requests after a cut would change their names, and so lose what was staged.

**Test.** `a_comparison_of_scattered_records_gains_ground_between_cuts`.

**Cost.** A round trip for each 512 scattered records, where 2,048 shared one at 384 dimensions. Requests for whole cells are as they were.
