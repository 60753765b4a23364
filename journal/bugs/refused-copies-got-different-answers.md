# Two copies of a refused patch got 404 and 409

**How it showed.** An independent test saw it once. It repeats when the write that keeps the first copy's answer fails. Neither copy took effect.

**Cause.** The refusal was logged first, with no cause, and its answer was stored afterwards. A copy that found only the first could say no more than that the request had been refused.

**Fix.** The cause is stored before the refusal is logged, in a note that is only ever created. Every copy answers with that note. It has a claim's layout, so earlier releases collect and copy it.

**Test.** `copies_of_a_refused_patch_get_one_answer_whichever_note_of_it_fails`.

**Cost.** One more write and two more reads for a refused request that may be repeated. A copy that a node of 0.3.0 serves may still get the 409.
