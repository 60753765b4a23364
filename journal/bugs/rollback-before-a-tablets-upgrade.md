# An upgraded tablet lacked the held captures that a rollback had given back

**Found by** an independent test of the operator's tools.

**How it showed.** A tablet of 0.3.0 synced after a promotion of its held captures was rolled back, and stopped finding them. It still lacked them once it was upgraded and in step.

**Cause.** That release ends a capture at any receipt after its promotion, and ignores one that lowers its id's winner. The upgraded tablet went on from the receipts that had been read.

**Fix.** The first open of such a folder has a region's receipts read again, if the cloud has ended any add whose original is still there.

**Test.** `tests/faults/upgrade/rollback_before_a_tablets_upgrade_takes_its_held_captures.py`.

**Cost.** One download of those receipts. A capture whose original 0.3.0 has let expire stays out of the tablet's searches, and is still in the feed.
