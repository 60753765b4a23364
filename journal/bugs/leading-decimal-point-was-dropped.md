# `match` dropped a leading decimal point

**Found by** an independent test of apps.

**How it showed.** `5 mm` passed `.5 mm`, and the reverse.

**Cause.** A point was decimal only between two digits.

**Fix.** One that follows no letter, digit or point starts a fraction too, which is read with a zero before it. Four digits or more after such a point are also found as a code.

**Test.** `a_fraction_is_the_same_without_its_zero`, and `tests/faults/queries/match_drops_a_leading_decimal_point.py`.

**Cost.** `5` no longer finds `No .5`. Tablets make their word index again, with no download.
