# `enroll_many` repeated a refusal that no longer held

**How it showed.** An independent test of the clients freed a taken name, and repeated the call. It was still told that the name was taken, and couldn't get the tokens of the first 10,000.

**Cause.** A refusal is final for its `Idempotency-Key`, and the call always derived the same key.

**Fix.** A node marks a repeated refusal of an enrolment with `cellsync-refused-before`. The call then goes on to the next of a fixed row of keys, so a later repeat finds the same tokens.

**What was passed over.** Without the header the client would have to judge by the status. But names that are all taken look the same whether it took them itself or not, and each key that it tried to find out would be spent.

**Test.** `tests/faults/clients/enroll_many_repeats_*.py` and `test_a_repeat_is_tried_anew_after_each_refusal`.

**Cost.** One request for each earlier refusal. Nodes of 0.5.0 don't send the header.
