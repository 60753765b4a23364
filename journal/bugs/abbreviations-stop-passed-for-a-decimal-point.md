# An abbreviation's stop passed for a decimal point

**Found by** an independent test of the fixes. [The fix for fractions after a colon](fraction-after-a-colon-was-missed.md) caused it.

**How it showed.** `N°.5` missed `pole N° 5`, `45` missed `Pole No:.45`, and `0.12` passed Thai's `กม.12`. Also, `.7z` missed `a.7z`.

**Cause.** A point led a fraction after anything but a letter, a digit or a point, and a query had only that reading.

**Fix.** A point leads a fraction only where no word can end: at the start, or after a space, an opening bracket or a sign. Elsewhere it is a stop, as in 0.3.0, and a payload is read with a fraction as well.
Thai's letters count as letters. In a `match`, a word such as `.7z` also passes a string that has those pieces after a point.

**Tests.** `a_number_after_an_abbreviations_stop_is_whole`, `an_extension_that_starts_with_a_digit_is_found_with_its_point` and `tests/faults/queries/match_takes_an_abbreviations_stop_for_a_decimal_point.py`.
`a_fraction_is_the_same_without_its_zero` had asserted that `95` misses `PF:.95`. That has the form of `No:.45`, so it now asserts both readings of each.

**Cost.** `95` finds `PF:.95`, as in 0.3.0, and the query `PF:.95` doesn't find `PF:0.95`. Tablets make their word index again, with no download.
