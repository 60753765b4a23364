# A restore revived a deleted region's oldest held captures

**How it showed.** A review of an earlier fix: a snapshot took a write to a region that the lost store had deleted. After the restore, a tablet found its held captures again if their slots had been collected.

**Cause.** The deletion becomes a delete of each older id, and the cloud no longer knows those ids.

**Fix.** It also ends each device's held captures up to a time, by the receipt of a whole deletion. That time is below any capture that only the snapshot has.

**Test.** `a_lost_deletion_ends_held_captures_whose_slots_are_collected_and_spares_later_ones`.

**Cost.** One optional field, which 0.3.0 skips. A tablet of 0.2.0 reads no times, and [needed a fix of its own](old-tablet-missed-a-lost-deletion.md).
