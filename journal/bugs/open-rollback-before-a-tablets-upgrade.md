# An upgraded tablet lacks the held captures that a rollback had given back

**Found by** an independent test of the operator's tools.

**How it showed.** A tablet of 0.3.0 synced after a promotion of its held captures was rolled back, and stopped finding them. It still lacked them once it was upgraded and in step.

**Cause.** That release ends a capture at any receipt after its promotion, and ignores one that lowers its id's winner. The upgraded tablet went on from the receipts that had been read.

**Tried.** The first open of such a folder had a region's receipts read again, if the cloud had ended any add whose original was still there. That brought the captures back, but [held up deletes](upgrade-held-deletes-behind-all-receipts.md) on tablets that had seen no rollback, so it was undone.

**Options.** The folder doesn't say why a capture was ended. The tablet could ask about those keys alone, or read old receipts beside its steps. Neither was built. The captures are still in the cloud and its feed.

**Test,** expected to fail: `tests/faults/upgrade/rollback_before_a_tablets_upgrade_takes_its_held_captures.py`.
