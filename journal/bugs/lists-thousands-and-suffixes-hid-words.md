# Lists, long numbers and suffixes hid words

**Found by** an independent test of [earlier fixes](ambiguous-strings-had-one-reading.md).

**How it showed.** `101` missed `poles 98,101 replaced`, and `ARR-7614` wasn't corrected to `ARR 7613-02`. A reported miss of `132,000V` had been mended already, but `1132000` still missed `1,132,000V`.

**Cause.** Any word after a number passed for a unit, unless it was a stop word. Only a comma that may be decimal was also read as grouping thousands. And a spaced code had a term only if its label ended a longer word.

**Fix.** `98,101` is also a list before a participle. [Other verbs](list-before-a-verb.md) were mended later. A number with several groups, or with groups and decimals, has a reading without its commas.
A label and a number of three digits or more have a term though a suffix follows, unless that makes a date or a rating such as `132/33kV`.

The first rule is a guess at English. No rule can be exact, since `13,800 affected` has both meanings.

**Tests.** `two_numbers_may_be_a_list_before_a_word_that_is_no_unit`, `thousands_are_found_before_a_unit_however_many_groups_they_have` and `a_typo_is_forgiven_in_a_spaced_code_that_starts_a_longer_word`. The model of the manual spells codes as `ARR 7613-02` again.

**Cost.** `800` finds `13,800 affected`. Tablets make their word index again, with no download.
