# Queries of bounded or sparse small dimensions missed their neighbours

## How it showed

An independent tester of recall asked for one to three dimensions of uniform vectors, of tanh outputs, and of ratings or sparse tags joined to text, and got 0.2 to 0.9.

## Cause

The best values of such a dimension lie closer together than a code's error. The encoder looks only at [variances](few-small-dimensions.md), and leaves out dimensions that are mostly zero.

## Fix

A region's sample shows the span of each dimension's best values. If two are under 0.35 of the usual deviation, or one is under 0.15, queries of those dimensions are probes. In 1,000 or more
real texts the second least was 0.41 at worst, but in 512 it was 0.24, so the sample must have 1,200. Sparse tags now get 0.969 or more, two ratings 0.959, and two uniform dimensions 0.991.

## What is left

One uniform dimension gets 0.905 among 20,000 records, and tanh gets 0.42 for one and 0.93 for two. The gap between the best of `n` bounded values shrinks as `1 / n`, and far faster where they saturate,
so no fixed number of bits is enough. Only the originals would be, which take 1,536 bytes where 350 are allowed.

## Tests

`probes_show_what_bounded_and_sparse_small_dimensions_cost` failed before. `one_saturated_dimension_ranks_by_the_finest_codes_that_a_region_gets` is expected to fail.

## Cost

Up to five more bits a value for such a region. Real text gets none.

**Since then,** what was expected to fail here has become [a bound on near-ties](../near-ties.md), which tests assert.
