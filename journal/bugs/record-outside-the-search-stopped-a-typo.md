# A record outside the search kept a typo from being forgiven

**How it showed.** An independent test of reported problems: a mistyped code found no capture, once a manual that the filter left out had that very code.

**Cause.** Whether a code had been found was read from the counts that weigh words, which ignore the filter.

**Fix.** The counts also note which clues a passing record has. Typos, and the pieces that stand in for a missing code, go by that.

**Test.** `a_record_that_the_filter_leaves_out_does_not_keep_a_typo_from_being_forgiven`.

**Cost.** None.
