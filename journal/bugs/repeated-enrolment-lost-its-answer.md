# A repeated enrolment didn't get its first answer

**How it showed.** An independent test of clients and files found it in 0.3.0: once one tablet of an interrupted bulk enrolment had a new token, each repeat got 409, so the other 199 tokens were lost. And after a reassignment, a repeated replacement gave another token's text.

**Cause.** A repeat worked its answer out from each device's present state.

**Fix.** One slot enrols them all, so any device that still has its token shows that the request is done. The regions come from that slot. The answer includes a token that has since been replaced, as the first one did.

**Test.** `tests/faults/clients/one_replaced_token_loses_a_whole_enrolment.py` and `refused_reassignment_takes_effect_when_repeated.py`.

**Cost.** None.
