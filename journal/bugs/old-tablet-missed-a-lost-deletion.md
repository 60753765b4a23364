# A tablet of 0.2.0 found a deleted region's oldest held captures

**How it showed.** [The fix for later tablets](collected-held-captures-came-back.md) left it, since a tablet of 0.2.0 reads no times.

**Cause.** Its receipt of a deletion ends every capture that an earlier receipt covers. At the end of the receipts, that would also end the captures that only the snapshot has, so none was given.

**Fix.** The entry names each device's first capture that stays. The receipt goes in just before that one's, and the tablet reads its receipts again.

**Test.** `an_old_tablet_hears_of_a_lost_deletion_of_its_region_before_its_later_captures`.

**Cost.** One optional field, which 0.3.0 skips.
