# An enrolment's tokens were lost if its repeat got 401

**How it showed.** An independent test of the first fixes of 0.4.0: the first attempt took effect, and the repeat saved 0 of 20 tokens.

**Cause.** A 401 was taken to show that nothing had been enrolled, so the saved request was dropped.

**Fix.** It stays saved.

**Test.** `tests/faults/clients/refused_retry_*.py`.

**Cost.** None. The bug was never released.
