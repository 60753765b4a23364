# Codes were too coarse for short l2 queries, and under dot with huge dimensions

## How it showed

Under l2, queries a tenth as long as the unit-length records got a recall of 0.88 from the codes alone. Under dot, records with three huge
dimensions were reported to lose as much to queries that are zero there.

## Cause

A code's width comes from the distances between records, so it suits queries that are like records. A short l2 query ranks mostly by the records' lengths,
and only cosine and dot corrected a code's error along its own point. Under dot, the huge dimensions made the records seem far apart.

## Fix

Under l2 the encoder moves up to eight values to their next levels, the cheapest that bring the code's length to the original's. I first thought of the
`stretch` field, but the l2 scorer would need each code's length for it, and released tablets would ignore it. The scale has too few bits.

Under dot, the region's recall check takes the directions of 32 records out of the other sampled ones. If under a tenth of most is left, those rests
are queries too, and the worse loss decides the extra bits. Theirs counts double: counted once, it left real queries at 0.947 and 0.952 in two runs. Other data gets no such queries, and so no larger codes.

That reached only 32 directions, only dot, and no captures. With 64 huge dimensions recall was 0.861. So the encoder now turns 32 differences of each group back to the
user's dimensions. If some dominate, it makes the codes as fine as the rest need. That gives 0.972 to 0.991 with 3 to 250 huge dimensions, under cosine and among captures
too. Dimensions within the codes' own noise are left out, or constant ones would make each code finer than the last.

## Tests

`a_short_query_under_l2_ranks_points_of_one_length` got 0.881 before. `a_query_that_is_zero_in_huge_dimensions_ranks_by_the_others` got 0.157.
`probes_show_what_a_few_huge_directions_cost_under_dot` shows that a region's own
records miss the loss.

## Cost

An l2 code has the same bytes and a little more error in other directions. A region with huge dimensions gets up to eight more bits a value. One whose huge
directions lie along no dimension gets up to four, and is encoded again for each. Old l2 codes need an import. An old dot region is mended at its next recall check, once a quarter of it is new.

A tablet's own captures have no recall check, so against huge directions that lie along no dimension they have only their four spare bits. Records that share an offset have
[a file of their own](means-in-a-thin-shell.md).
