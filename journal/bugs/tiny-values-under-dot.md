# Tiny values lost their neighbours under dot

## How it showed

An independent tester reported a recall of 0 for subnormal queries under dot. A sweep of sizes gave 0.877 for queries scaled by 1e-28, and 0 for records scaled by 1e-25.

## Cause

Squares of values under about 1e-22 underflow in float32. A query's length was then zero, and so was the margin of every estimate. The encoder takes such records for copies of each other.

## Fix

Under dot a query's length changes no rank, so the search scales it by a power of two, and scales the scores back.

For tiny records I first thought that a new format was needed: one region may hold them beside ordinary ones, so no one scale serves, and the leaves store squared lengths as float32.
But neither a code nor its product with a query needs a square. So a record whose squared length underflows gets the widest code, from the origin, and a search whose worst hit is
that small scores every code. Under l2 the true scores of such records underflow too, and so tie.

## Tests

`the_length_of_a_query_changes_only_the_scores_under_dot` failed before. `records_whose_squares_underflow_are_ranked_under_dot` was an expected failure, and
`rows_whose_squares_underflow_are_found_under_dot` covers the search.

## Cost

One copy of a query under dot. A tiny record takes 13 bits a value. A search that has one, or a vector of zeros, for its worst hit scores the whole index. Old codes need an import.
