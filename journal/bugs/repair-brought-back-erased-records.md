# A repair brought erased records back in silence

**Found by** an independent test of [the repair](../repair-from-a-backup.md).

**How it showed.** A log lost its newest floor, and was repaired from a backup from before that floor. The collected slots came back with their erased records, and `verify` said `sound`.

**Cause.** [A lost floor](lost-floor.md) looks just like the loss of a log's first slots, which must be copied.

**Outcome.** The repair warns whenever it extends a log at its start, and a running node erases those slots again. A refusal would leave lost first slots with no repair.

**Test.** `tests/faults/operations/repair_brings_back_an_erased_record.py` requires the warning and the erasure. As it was found, it required that nothing come back.
