# Writes were confirmed behind a damaged last slot

**Found by** an independent test of [the cheaper reads](../gathering-uploads.md).

**How it showed.** A bit flipped in a log's last slot. The next write got 500, and later ones 200, but no restarted node could read them. Release 0.4.0 does that in a busy region. Once a read fetched only the end of a long entry, the control log did it too.

**Cause.** An append creates its slot before it reads the last one again, and left it there on finding damage. The next read went on from the remembered tip to that slot, and never met the damage.

**Fix.** A node that finds such damage forgets its tip, and so reads as a restarted one does. An update reads a long last entry whole before it creates anything.

**It came back** in about one run in seven on a loaded machine, in 0.5.0 too. A read that had begun before the append found the damage followed the old tip to the new slot, and installed that. Such a read now starts again, from a checkpoint.

**Not chosen.** Deleting the new slot would leave a gap if another node had already built on it.

**Tests.** `write_is_confirmed_behind_a_damaged_last_slot.py` and `capture_is_confirmed_behind_a_busy_regions_damaged_slot.py`, in `tests/faults/cloud`.

**What is left.** Another node that remembers a region's slot from before its damage can still follow the new one, if it takes the region over. That is from reading.

**Cost.** One more read for an update that follows an entry of over 16 KiB. A read that meets the race reads the log twice.
