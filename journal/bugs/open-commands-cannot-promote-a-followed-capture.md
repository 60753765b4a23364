# The commands can't promote a capture that a late one follows

**Found by** an independent test of [the fix for late captures](promotion-shared-the-capture-that-came-first.md), which caused it. Release 0.3.0 promoted the id.

**How it shows.** A lost tablet's older capture arrives after its replacement's. `cellsync promote` lists the id as skipped, with the cursor that `cellsync captures` printed or with none. An `ack` then lets the live capture expire.

**Cause.** That capture needs a cursor from between the two, and `cellsync captures` prints only the last.

**Why it stays.** An operator who wants the live capture sends the same request as a job that has rejected it and chosen the late one. Undoing the fix would share that rejected capture with every tablet, which is worse than a reported skip.
No other change was tried. A cure needs a cursor for each capture from the command. Over HTTP, `limit=1` gives one.

**Test.** `tests/faults/clients/commands_cannot_promote_a_capture_that_a_late_one_follows.py` is expected to fail.
