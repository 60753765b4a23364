# Typos outranked a code once it was indexed

**How it showed.** An independent test of the clients: a node that read payloads put `photos/TX 101.jpg` first for `TX-101`. A tablet at the same version put `TX-201` first.

**Cause.** A code inside a longer word was always sought in unindexed payloads, but in indexed ones only if one of its pieces was rare.

**Fix.** Both count the records that have all the pieces, and seek the code if those are as few as a rare code's. Otherwise neither does.

**Test.** `a_code_whose_pieces_are_common_gets_one_answer_from_payloads_and_from_the_word_index`.

**Cost.** The pieces' postings are intersected for every rare code. Where over 100 records have all the pieces apart, a code that has no term is still not sought.
