# A suffix hid a code that is written with a space

**Found by** an independent test of words. Release 0.3.0 found such codes.

**How it showed.** `ARR-7613` missed `ARR 7613.2` and `ARR:7613.2`, though it found `ARR-7613.2`.

**Cause.** A point could end a code only if no more than a hyphen lay between the label and the number.

**Fix.** After a word and four digits or more, a point is read both ways, unless the number looks like [a quantity](list-before-a-verb.md) or its decimals start with a zero.

**Test.** `a_point_or_comma_that_may_be_no_decimal_one_is_read_both_ways`, and `tests/faults/queries/suffix_hides_a_code_that_has_a_space.py`.

**Cost.** `1250` and `5` find a bare `load 1250.5`, as in 0.3.0.
