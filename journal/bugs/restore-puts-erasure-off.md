# A restore put the erasure of a deleted record off

**How it showed.** An independent test of operations restored a backup of 22 days before, with its lost store. A capture that had been shared and deleted since, with a rollback in between, stayed in the store past its 46 days.

**Cause.** The restore publishes the carried slots again. The rollback needs a version of its own, so a pack has the capture, and packs expire 23 days after their publication.

**Fix.** Every pack up to a restore's jump in the versions expires with its version, after 8 days.

**A wrong guess.** This fix was once made and undone, for fear that a tablet which is away for 8 days after a restore would have to compare, where the manual gives it 23.
But it has to anyway: `steps.rs` leads no tablet through a pack from before `restored_at`, so those packs were kept for nobody.
Dating a pack by its slots was no option, as its link has only the manifest's time, which also decides how long [a rollback's target](restore-expired-its-own-rollback.md) is kept.

**Test.** `tests/faults/operations/restore_puts_erasure_off.py`.

**Cost.** None.
