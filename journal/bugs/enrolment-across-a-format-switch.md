# An enrolment could answer with a token that was never issued

**How it showed.** One copy of an enrolment was paused. The store switched to format 3, and a second copy took effect. The first then got 200, with a token that didn't work.

**Cause.** A token's secret is marked from format 3 on. Each copy worked out its answer from the format and the state that it had met on arrival.

**Fix.** The answer is worked out from the state in which the enrolment is logged.

**Test.** `two_copies_of_an_enrolment_give_one_token_though_the_format_switches_between_them`, which failed before.

**Cost.** None.
