# Punctuation after a list or a code passed for a unit

**Found by** an independent test of [the fix for lists](list-before-a-verb.md). Release 0.3.0 found these notes.

**How it showed.** `101` missed `poles 98,101 (north)`, and `ARR-7613` missed `ARR 7613.2 - cracked`.

**Cause.** Only a few marks ended a phrase, and any other passed for a unit's symbol.

**Fix.** So do brackets, `!`, `?` and a dash between words. A tab counts as a space.

**Test.** `punctuation_after_a_list_or_a_code_is_no_unit`, and `tests/faults/queries/punctuation_after_a_list_or_code_passes_for_a_unit.py`.

**Cost.** `47` also finds `12,47 (kV)`, as in 0.3.0.
