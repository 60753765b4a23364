# `match` missed a fraction after a colon or a quote

**How it showed.** An independent test of the fixes found it. `.95` no longer found `PF:.95`.

**Cause.** [The fix for a leading point](leading-decimal-point-was-dropped.md) took one for decimal only after a list of characters. So a query and a payload with the same text were read differently.

**Fix.** Any point that follows no letter, digit or point starts a fraction. Where it may as well end a sentence, both readings are found.

**Test.** `a_fraction_is_the_same_without_its_zero`, and `tests/faults/queries/match_misses_a_fraction_after_a_colon_or_quote.py`.

**Cost.** None.
