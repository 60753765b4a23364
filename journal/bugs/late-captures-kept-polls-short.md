# Captures that were sent late kept a tablet polling

**How it showed.** In the simulator, a tablet at its `keep_captures` never held a poll again after some captures had been logged again.

**Cause.** Eviction lets those stay beyond the limit, and the check for captures to let go didn't.

**Fix.** Both use one limit.

**Test.** None of its own. The simulator showed it only with read errors made frequent.

**Cost.** None.
