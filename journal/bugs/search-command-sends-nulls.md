# `search` failed on a cloud of 0.2.0

**How it showed.** A plain search got 400 for the unknown field `like`. An independent test of upgrades found it.

**Cause.** Options that weren't given were sent as nulls.

**Fix.** They are left out.

**Test.** `test_a_search_sends_only_the_options_that_are_given`.

**Cost.** None.
