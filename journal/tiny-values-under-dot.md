# Tiny values lost their neighbours under dot

## How it showed

An independent tester reported a recall of 0 for subnormal queries under dot. A sweep of sizes gave 0.877 for queries scaled by 1e-28, and 0 for records scaled by 1e-25.

## Cause

Squares of values under about 1e-22 underflow in float32. A query's length was then zero, and so was the margin of every estimate. The encoder takes such records for copies of each other.

## Fix

Under dot a query's length changes no rank, so the search scales it by a power of two, and scales the scores back.

Tiny records are not fixed. One region may hold them beside ordinary ones, so no one scale serves, and the leaves store squared lengths and variances as float32, which would need a new format.
Records scaled by 1e-20 get 0.995. Under l2 the true scores of such records underflow too, and so tie.

## Tests

`the_length_of_a_query_changes_only_the_scores_under_dot` failed before. `records_whose_squares_underflow_are_ranked_under_dot` is expected to fail.

## Cost

One copy of a query under dot.
