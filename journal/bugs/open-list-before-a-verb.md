# `101` misses `poles 98,101 require paint`

**Found by** an independent test of the fixes of words. Release 0.3.0 found it, since it split every number at its comma.

**Cause.** A word after two numbers passes for their unit, unless it is a stop word or a participle.

**What was tried.** A plural before the numbers made them a list, and [verbs then passed for plurals](verb-passed-for-a-plural.md). Only grammar tells this note from `affects 14,200 people`.

**Test.** `two_numbers_may_be_a_list_before_any_verb` is expected to fail.
