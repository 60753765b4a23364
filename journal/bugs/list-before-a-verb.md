# `101` missed `poles 98,101 require paint`

**Found by** an independent test of the fixes of words. Release 0.3.0 found it, since it split every number at its comma.

**Cause.** A word after two numbers passed for their unit, unless it was a stop word or a participle. The guess at participles also let `500` pass `a 12,500 rating`.

**What failed.** A plural before the numbers made them a list, and [verbs then passed for plurals](verb-passed-for-a-plural.md).
Reading every such comma both ways would let `800 volts` pass `13,800 volts` again.

**Fix.** The default is turned round, and no grammar is guessed. Two numbers before a word are also read as a list, in any language, unless the text shows a quantity.
It does if the word is a unit's name or short enough for a symbol, or if the second number is a multiple of 50 that isn't just above the first.

**Tests.** `two_numbers_may_be_a_list_before_any_verb` and `a_round_number_or_one_before_a_units_name_is_no_list`.

**Cost.** `345` finds `12,345 customers`, as in 0.3.0. No rule can be exact: `poles 14,200 lean` has the form of `affects 14,200 people`, and `poles 21,25 sag` that of `reads 21,25 psi`. Those lists are missed, and the manual gives the rule.
