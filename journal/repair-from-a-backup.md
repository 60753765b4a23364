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

## Limits

- `verify` stops at a region's first fault, so a repair verifies the whole store twice for each harmed blob of its worst region. It was not timed on a large store.
- A backup that is older than a lost floor has the slots below that. So [each floor has a copy](bugs/repair-brought-back-erased-records.md), which is put back first.
- A store that has lost all of `control/`, or a region's whole log, is not mended. `verify` goes on failing.
- `verify` blames no lost newest edition, so none is taken.
