# An abbreviation's stop passes for a decimal point

**Found by** an independent test of the fixes. [The fix for fractions after a colon](fraction-after-a-colon-was-missed.md) caused it.

**How it shows.** `N°.5` misses `pole N° 5`, `45` misses `Pole No:.45`, and `0.12` passes Thai's `กม.12`.

**Cause.** A point leads a fraction after anything but a letter, a digit or a point, and a query has only that reading.

**What was tried.** Nothing yet. A query could take a point for decimal only at its start or after a space, if payloads kept both readings of every other.

**Test.** `tests/faults/queries/match_takes_an_abbreviations_stop_for_a_decimal_point.py` is expected to fail.
