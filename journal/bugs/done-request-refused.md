# A repeat of a request that had taken effect got a plain refusal

**How it showed.** The simulator repeated a promotion whose answer was lost, after its slot had been collected. It got 410, which says that nothing has changed.

**Cause.** The repeat worked its answer out from the log again, and passed on whatever refusal that met.

**Fix.** Once a request is known to have taken effect, every refusal becomes the 409 that says so.

**Test.** `a_repeat_whose_answer_has_been_collected_is_told_that_it_took_effect`, which failed before.

**Cost.** None.
