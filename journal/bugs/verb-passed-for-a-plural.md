# `match` took a quantity for a list

**How it showed.** An independent test of the fixes found it. `500` passed `weighs 12,500 when full`.

**Cause.** [A fix for lists](lists-thousands-and-suffixes-hid-words.md) took any word that ends in s for a plural subject.

**Fix.** That guess is gone, with its table of units.

**Test.** `two_numbers_may_be_a_list_before_a_word_that_is_no_unit`, and `tests/faults/queries/match_takes_a_quantity_for_a_list.py`.

**Cost.** [One kind of list](list-before-a-verb.md) was missed again, for a while.
