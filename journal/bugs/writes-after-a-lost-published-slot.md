# Writes that took the numbers of lost, published slots never took effect

**Found by** an independent test of the operator's tools. Release 0.3.0 has it too.

**How it showed.** A region's log lost its newest slots, and a node started with an empty cache. As many later writes were confirmed, and were in no version. `verify` then said "sound".

**Cause.** Only `verify` and `restore` compared the log's end with the slot that is published. The publisher took the new slots for those that it had read.

**Fix.** A node compares the two once for each region, before its first change, import, promotion or upload there, and refuses those while the log is short. A rollback was refused already.

**Test.** `tests/faults/operations/writes_after_a_lost_published_slot_vanish.py` failed before.

**Cost.** That first write waits for a read of the newest edition, unless the node has one. Other slots, such as a region's settings, [could still take a lost number](setting-hides-a-lost-slot.md).
