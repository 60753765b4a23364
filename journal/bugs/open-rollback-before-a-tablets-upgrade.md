# An upgraded tablet lacks the held captures that a rollback had given back

**Found by** an independent test of the operator's tools.

**How it showed.** A tablet of 0.3.0 synced after a promotion of its held captures was rolled back, and stopped finding them. It still lacked them once it was upgraded and in step.

**Cause.** That release ends a capture at any receipt after its promotion, and ignores one that lowers its id's winner. The upgraded tablet went on from the receipts that had been read.

**Tried.** The first open of such a folder had a region's receipts read again, if the cloud had ended any add whose original was still there. That brought the captures back, but [held up deletes](upgrade-held-deletes-behind-all-receipts.md) on tablets that had seen no rollback, so it was undone.

**Options.** The folder doesn't say why a capture was ended. These were traced through the code, and none was built. The captures are still in the cloud and its feed.

| Option | Why not |
| --- | --- |
| Send those adds again, and take the reply's word on which are overruled | A reply also names none when its search fails or times out, so a deleted capture could come back. |
| Read all receipts again only in a region that has had a rollback | The publisher keeps only its last few, and none from before a node of 0.3.0 last published. Any undone import would hold up deletes again. |
| Have a poll that is in step bring the receipts of those keys alone | It would be sound. But it takes a new query of the publisher, a second way of installing receipts, and paging for small syncs. The frozen folder has no room for how far it has got, so each open would start again. |

**Test,** expected to fail: `tests/faults/upgrade/rollback_before_a_tablets_upgrade_takes_its_held_captures.py`.
