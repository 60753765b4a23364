# The commands couldn't promote a capture that a late one followed

**Found by** an independent test of [the fix for late captures](promotion-shared-the-capture-that-came-first.md), which caused it. Release 0.3.0 promoted the id.

**How it showed.** A lost tablet's older capture arrived after its replacement's. `cellsync promote` listed the id as skipped, with the cursor that `cellsync captures` printed or with none. An `ack` then let the live capture expire.

**Cause.** An operator who wanted the live capture sent the same request as a job that had rejected it and chosen the late one. Only a cursor from between the two told them apart, and the command prints only the last.

**Fix.** Each capture has [an order](../naming-a-capture.md), and `promote` takes that with `--order` or `--file`. It costs 53 bytes for each capture that is read.

**Test.** `tests/faults/clients/commands_cannot_promote_a_capture_that_a_late_one_follows.py`, which now names the capture, and also requires that the older one is skipped.
