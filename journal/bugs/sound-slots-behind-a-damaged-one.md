# Sound slots behind a damaged one couldn't be read

**Found by** an independent test of leads from a review.

**How it showed.** A bit flipped in an unpublished slot, and the node went on confirming upserts. After a restart none could be read, and no backup had the slot. A restore from a backup dropped the upserts.

**Cause.** An append reads only the last slot again, and no check can close the window: the bit may flip just after it. Nothing led past the damage.

**Fix.** `restore --accept-loss` puts a *bridge* in the place of each slot that keeps a region from being read or published, and names it. A bridge has no write, and says which digest it passes for.
Checkpoints that took the slot in are removed, so that tablets send its writes again. The feed passes over its places.

| Also weighed | Why not |
| --- | --- |
| Seal the later slots again with new parents | An interruption would leave a broken chain that looks like another history. |
| Cut the log, and log the rest anew | The only copy of those writes would be in memory meanwhile. |

**What is left.** If every kept checkpoint is from after the slot, its writes still count as logged, and tablets don't send them again. A restore of a backup with this store as the lost one gets those back, and drops the upserts.

**Tests.** `only_the_writes_of_unreadable_slots_are_lost_and_a_tablet_sends_its_own_again`, and `tests/faults/repairs/writes_are_confirmed_behind_an_earlier_damaged_slot.py`, which now runs that restore.

**Cost.** One optional field in a slot. Nodes of 0.5.0 can't read a log across a bridge, as they couldn't across the damage.
