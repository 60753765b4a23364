# A restore puts the erasure of a deleted record off

**How it showed.** An independent test of operations restored a backup of 22 days before, with its lost store. A capture that had been shared and deleted since, with a rollback in between, stayed in the store past its 46 days.

**Cause.** The restore publishes the carried slots again. The rollback needs a version of its own, so a pack has the capture, and packs expire 23 days after their publication.

**It is open.** A pack would have to expire by the time of its slots. Its link has only the manifest's time, in a layout that takes no new field,
and that time also decides how long [a rollback's target](restore-expired-its-own-rollback.md) is kept.

**What was tried.** Every pack up to a restore's jump in the versions was made to expire with its version, after 8 days. The script then passed.
But packs expire only from the oldest on, so this also takes those from before the backup. After any restore, a tablet that is away for 8 days would then have to compare, where the manual gives it 23.
One whose visits are too short for a comparison gets no deletes. That is worse than bytes which stay longer in the store, so it was undone.

**Test.** `tests/faults/operations/restore_puts_erasure_off.py` is expected to fail.
