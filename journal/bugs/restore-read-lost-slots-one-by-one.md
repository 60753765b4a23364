# A restore read each lost slot again, one at a time

**How it showed.** An independent test of the fixes found it. At 30 ms a call, a restore past 600 upserts took 72 s in place of 36.

**Cause.** [An attempt to carry repeats over](whole-restore-drops-a-repeat.md) looked for them in every slot.

**Fix.** That attempt was undone. Replay now finds the repeats in the slots that it has just read.

**Test.** `tests/faults/restore/restore_reads_lost_slots_one_by_one.py`, which is run by hand.

**Cost.** None.
