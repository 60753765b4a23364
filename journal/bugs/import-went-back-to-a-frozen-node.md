# An import went back to a frozen node

**How it showed.** An independent test of clients found it. With two URLs, an import whose node froze sent nothing to the other.

**Cause.** Each of the twelve parts that failed moved the client's shared turn on by one, which brought it round to the same node.

**Fix.** A failed request moves the turn to the one after its own, and no further.

**Test.** `requests_that_fail_together_all_go_on_to_the_next_node`, and `tests/faults/clients/import_returns_to_a_frozen_node.py`.

**Cost.** None.
