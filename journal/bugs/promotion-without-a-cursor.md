# A promotion without a cursor shared a correction that nobody had reviewed

**What went wrong.** A review of the code found it, and tests that asserted it.

**The cause.** Any reader's reading of the feed counted as the caller's review.

**The fix.** Without a cursor, an id that has more than one capture in the feed is skipped and reported.

**The tests.** `a_correction_needs_a_cursor_whatever_has_been_read_or_acknowledged` and its neighbours.

**What it costs, and what is left.** A job has to pass its cursor to promote a correction, as the manual's does. A call without one searches the index of the whole kept log. It can't see a capture that has been erased.
