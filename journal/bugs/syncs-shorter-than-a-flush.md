# Syncs that were shorter than a flush brought no delete

**How it showed.** An independent test of the fixes of disks found it, also in 0.3.0: with 1 s for each flush, forty syncs of 1 s downloaded nothing.

**Cause.** Beginning a step flushes its folder, and a sync that timed out meanwhile dropped what it had begun. [An earlier fix](timeout-lost-a-download-in-memory.md) kept only a download that was already running.

**Fix.** The blocking call puts the step among those between turns by itself, so the next sync goes on with it.

**Test.** `syncs_that_each_end_during_their_first_change_of_the_disk_bring_a_delete`, and `tests/faults/index/short_syncs_on_a_slow_disk_never_bring_a_delete.py`. Two drafts of the first passed without the fix. It fails only if no blocking call can end before its future is first polled, so it keeps the only blocking thread busy.

**Cost.** None.
