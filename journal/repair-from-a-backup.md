# Repairing a store from a backup

Nothing copied a lost object back from a backup, so each rare loss either got healing code of its own or an instruction to copy by hand. Four known issues were stops that only such a copy ends.
`verify --store STORE --repair-from BACKUP` now does that with the code by which a restore mends a backup.

| What it takes | Verdict |
| --- | --- |
| All that the backup has and the store lacks, as a restore does | It would bring back the blobs and uploads of erased records, and it reads both stores whole. |
| Only the objects that `verify` blames | 15 of 55 cases were not mended. Each was a lost slot. |
| **Those, and each log's floors, checkpoints and missing slots from its floor on** | All 55 were mended. |

`tests/faults/operations/repair_from_a_backup.py` loses and damages each of 27 objects in turn, and then all blobs.

A blamed object is replaced only if `verify` no longer blames it with the backup's copy in its place. A backup from before a restore is refused, as its slots may be of another history. So is one that [doesn't mend a damaged control log](bugs/repair-took-another-historys-slot.md).

## One rule for every log

That rule took holes, and a log's end only as far as its region had published. So a repair [printed `sound`](bugs/repair-left-out-the-backups-writes.md) without writes that the backup had.
A run of the backup's slots is now taken wherever the chain of digests ties it to one of the store's own, whether or not `verify` finds a fault. Each slot is checked first, with its body.

| Choice | Why |
| --- | --- |
| A fault carries its object's path | Searching its text missed a lost stripe, whose message names the log, and blamed the wrong object for a lost attachment. |
| The last slot of a run is stored first | Nodes then find a gap. In rising order, a closed cloud would open at the witnessed slot, and could append to half of the run. |
| Editions and epochs are stored in rising order | Nodes read past a gap in those, and might build on a slot that a lost race then has to remove. |
| A log that has parted from the backup's fails the repair | Only a restore can merge two histories. The audit is the exception: its entries have no order to keep, so they are listed anew. |
| A note that no log refers to is taken unless a node may have removed it | Each kind says for itself when that is: a conflict under the floor, a request past its period. Tablets' reports are left out, as they make them anew. |

These were weighed on paper. `a_repair_from_a_fresh_backup_restores_exactly_whichever_object_is_harmed` flips, halves and removes each object of a store in turn, and compares every byte.

## Limits

- `verify` stops at a region's first fault, so a repair verifies the whole store once for each harmed blob of its worst region. It was not timed on a large store.
- A backup that is older than a lost floor has the slots below that. So [each floor has a copy](bugs/repair-brought-back-erased-records.md), which is put back first.
- A store that has lost all of `control/` is not mended, since nothing shows whose it is.
