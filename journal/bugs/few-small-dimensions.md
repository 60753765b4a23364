# A few small dimensions were drowned by many huge ones

## How it showed

The promise check joined two models' vectors, or made 108 of 128 dimensions 30 times the rest. A query of the small part alone got 0.79 to 0.84.

## Cause

[The fix for huge dimensions](codes-too-coarse-for-some-queries.md) took the lower quartile of a group's dimensions for the small ones. With fewer than a quarter small, that is huge too.

## Fix

The third smallest dimension counts as well, and the smallest if it is 16 times under the mean. The least of many variances is small by chance, so they are taken from 128 pairs in place of 32,
and must pass a bound on that chance. A dimension that is mostly zero doesn't count, or one rare word would set the width of every code.

The smallest alone would have been simpler. But MiniLM has one dimension with 0.23 of the mean variance, which would cost all its codes a bit and break the 350 bytes.
At first the bound also loosened the tolerance, which left 0.954 to 0.961.

The three cases now get 0.984, 0.986 and 0.966, and eight dimensions that are 200 times smaller get 0.963.

## What no code of this size can do

A direction that is no dimension can be as weak. Of MiniLM's principal directions, three have no variance to speak of, and the next has 0.017 of the mean. A code's error is even in
all directions, since no code depends on a trained basis. So that one alone could need three more bits a value, or 480 bytes, where 350 are allowed. Among 20,000 texts, queries made of the ten weakest directions get 0.92, and of the hundred weakest 0.945.
One more bit would just mend those, and takes 386 bytes. No typed query was seen to lie there. `a_query_ranks_by_a_few_weak_directions_that_are_no_dimensions` is expected to fail.

## Test

`a_query_ranks_by_a_few_small_dimensions_among_huge_ones` was an expected failure. It now has 1 to 40 small dimensions, and small batches.

## Cost

Such data gets the bits that its small part needs: 574 bytes for text with 32 small values. Real text gets no more. Old codes need an import.

**Since then,** what was expected to fail here has become [a bound on near-ties](../near-ties.md), which tests assert.
