# After one lost edition, a backup that was called sound couldn't be restored

**Found by** an independent test of the fix for lost editions, which caused it. Release 0.3.0 and the build before the fix restore it, and silently undo the rollback.

**How it shows.** A region has an older checkpoint, as any has that was collected twice. A rollback's target expires, and the store loses the rollback's edition. The region stops, though the manual says that it takes the edition from its checkpoint. `verify` says sound. A backup to an empty prefix, or an update of one that lacks the edition, exits 0 and is called sound. `restore --accept-loss` then refuses the whole backup.

If the newer checkpoint is damaged too, the rollback is silently undone, as in 0.3.0, and `verify` says that the fault loses no write.

**Cause.** `load_checkpoint` passes over a checkpoint whose slot is gone and starts from the older one, so the log reads as sound and `read_past_damage` never runs. Only `check_may_skip` sees the newer checkpoint, and `verify` doesn't reach that.

**Fix.** In a log whose last entry is its state, a checkpoint whose slot is unreadable is damage. It then stands in for that slot, as it does where there is no older one. With both gone, [the rollback's note](lost-edition-undoes-a-rollback.md) stops the region.

**Tests.** `tests/faults/operations/sound_backup_cannot_be_restored_after_a_lost_edition.py`, which is run by hand, and `a_lost_edition_is_taken_from_its_checkpoint_beside_an_older_one`. The note causes a later edition, so both now lose that too.

**Cost.** One more read when a checkpoint's slot is missing. `verify` now names such a lost edition for as long as it would have been kept.
