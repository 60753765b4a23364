# Some ambiguous strings had only one reading

**How it showed.** An independent test of the first fixes: `101` missed `poles 98,101`, `TX12` missed `TX12,11kV`, a zero-width space hid `transformer`, and `㍿` was parted from its word.
The model of the manual then found that a typo was not forgiven for `photos/ARR 7613.jpg`.

**Cause.** Each earlier fix had chosen one reading. A code with a space inside a longer word had no term, so only its exact form could be found, by reading payloads.

**Fix.** A zero-width space in a payload is read as a space and as nothing, and in a query as a hyphen, which finds both. A comma is also a list after a code, or between numbers of two digits or more that no unit follows.
A symbol stays in its word if it stands for characters of a script with no spaces. The spaced code has a term.

Reading every comma and point both ways was not done: `4kV` would again find `0,4kV`.

**Test.** `a_point_or_comma_that_may_be_no_decimal_one_is_read_both_ways`, `marks_that_spell_nothing_hide_no_word` and `text_and_match_answer_as_a_plain_model_of_the_manual_does`.

**Cost.** `50` finds a bare `12,50`, and `5kV` finds `AC10,5kV`. Tablets make their word index again, with no download.

**What the first fix broke.** An independent test of it found that `25 °C` passed `21,25 °C`, as only a few letters counted as a unit, and that `13800` missed `13,800/480 V`, as one reading served both lists and thousands.
Now anything but a stop word or the end of a phrase may be a unit, and thousands have a reading of their own. So `101` still misses `poles 98,101 replaced`, which has the form of `13,800 volts`.
The tests are `a_number_with_a_unit_or_a_currency_is_no_list` and `thousands_are_found_inside_a_longer_word`.

It also found that `feeder 11kV` passed for a typo of `feeder 12`, as any short word and the digits after it had the new term. Now only the end of a longer word has it, before a number with no unit.
So `ARR 7613-02` is found by `ARR-7613` but, as in 0.3.0, not by a typo of that, and the model no longer spells a code so. The test is `a_word_before_a_voltage_or_a_time_is_no_correction_of_a_code`.
