# An upgraded tablet lacked the held captures that a rollback had given back

**Found by** an independent test of the operator's tools.

**How it showed.** A tablet of 0.3.0 synced after a promotion of its held captures was rolled back, and stopped finding them. It still lacked them once it was upgraded and in step.

**Cause.** That release ends a capture at any receipt after its promotion, and ignores one that lowers its id's winner. The upgraded tablet went on from the receipts that had been read, and the folder doesn't say why a capture was ended.

**Fix.** The first open notes the adds that an earlier release has ended. Once the region is in step, the tablet asks the cloud whether any of their ids has a live held capture. Only then does it read its receipts again.

**What lost.**

| Option | Why not |
| --- | --- |
| Read the receipts again whenever an add has been ended | It was built, and [held up deletes](upgrade-held-deletes-behind-all-receipts.md) on tablets that had seen no rollback. |
| Send those adds again, and take the reply's word on which are overruled | A reply also names none when its search fails or times out, so a deleted capture could come back. |
| Read all receipts again only in a region that has had a rollback | The publisher keeps only its last few, and none from before a node of 0.3.0 last published. |

**Test.** `tests/faults/upgrade/rollback_before_a_tablets_upgrade_takes_its_held_captures.py`.

**Cost.** A request for every 64 ended adds, once, also in a folder of 0.4.0. A node of 0.4.0 can't answer, which counts as no, so the nodes must be upgraded first. An original that the earlier release has let expire stays in the cloud alone.
