# A restore puts the erasure of a deleted record off

**How it showed.** An independent test of operations restored a backup of 22 days before, with its lost store. A capture that had been shared and deleted since, with a rollback in between, stayed in the store past its 46 days.

**Cause.** The restore publishes the carried slots again. The rollback needs a version of its own, so a pack has the capture, and packs expire 23 days after their publication.

**It is open,** and no fix has been built. A pack would have to expire by the time of its slots. Its link has only the manifest's time, in a layout that takes no new field,
and that time also decides how long [a rollback's target](restore-expired-its-own-rollback.md) is kept.

**Test.** `tests/faults/operations/restore_puts_erasure_off.py` is expected to fail.
