# A repair brought erased records back in silence

**Found by** an independent test of [the repair](../repair-from-a-backup.md).

**How it showed.** A log lost its newest floor, and was repaired from a backup from before that floor. The collected slots came back with their erased records, and `verify` said `sound`.

**Cause.** [A lost floor](lost-floor.md) looks just like the loss of a log's first slots, which must be copied.

**At first** the repair only warned, and a running node erased those slots again. A refusal would leave lost first slots with no repair.

**Fix.** A raise of a floor first creates a copy of itself in `floor-copies/`, which only a repair reads. That puts a lost floor back before it looks for missing slots.
Racing nodes take the copy's value, so the floor comes back with the same bytes, and the backup's updates go on. A lost floor of the editions, which would have brought back erased blobs, is covered too.

| Also weighed | Why not |
| --- | --- |
| Take no slot that has passed its retention | The command doesn't know the nodes' retention, and would drop lost captures from the feed in silence. |
| One note for each log, written anew at each raise | A paused node can set it back, and a floor made from it may differ from the backup's. |

**What is left.** A floor that 0.4.0 raised has no copy, but the backup has it after its next update. If the floor is in none of the three places, the repair still takes the slots, and warns.

**Cost.** One small object for each raise.

**Tests.** `tests/faults/operations/repair_brings_back_an_erased_record.py` and `a_repair_of_a_lost_floor_brings_back_nothing_that_was_erased`.
