# Python slept for as long as a gateway asked

**How it showed.** An independent test of the clients put a page with `Retry-After: 3600` at the first of two URLs. A call with `timeout_s=2` never came to the second.

**Cause.** The pause had no limit, and held for every URL.

**Fix.** A URL that asks for over 5 s is passed over meanwhile. If all have, the call waits for the soonest, and fails instead if such waits would pass `timeout_s` in all.

**Test.** `tests/faults/clients/python_sleeps_*.py` and `test_a_pause_that_would_pass_the_timeout_ends_the_call`.

**Cost.** None.
