# Means of shifted unit vectors missed their neighbours

## How it showed

Unit vectors were shifted by a vector of length 3. Under l2, means of 20, 100 and 400 of them got 0.901, 0.815 and 0.673. Under cosine the worst was 0.923.

## Cause

All the records are equally far from their centre, so a query near it ranks by tiny gaps. [Keeping a code's length](codes-too-coarse-for-some-queries.md) helps
only if that centre is the origin.

## Fix

A region's recall check sees whether its sample lies in a thin shell, and then also measures queries near the centre. Under l2 those means get 0.981, 0.978 and 0.965.
My first threshold was 0.5, which missed cosine. The shells measure 0.2 to 0.7, Gaussian clouds 1.1 or more, and two text models 1.0 or more, so it is 0.9.

The check also gave up when one more bit didn't cut the loss by a quarter, which no bit does to a loss near 1. It now goes on while the loss is over 0.25.
That was found by reading, and has no test of its own.

## Tests

`probes_show_what_a_thin_shell_costs_queries_near_its_centre` failed without it. Captures have no recall check, so
`captures_in_a_thin_shell_are_ranked_for_a_query_near_its_centre` is expected to fail.

## Cost

Such a region gets up to four more bits a value, and is encoded again for each. Real text gets none.
