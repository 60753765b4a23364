# After a restore, an update ruined the other backup

**Found by** an independent test of restores.

**How it showed.** With two backups in turn, the older was restored. An update of the newer then exited 0, and left it without slots that it needed.

**Cause.** Both histories had a `floors/1` of the same size. The update kept the backup's, and deleted by the store's.

**Fix.** An update is refused if the two floors differ. It deletes only under the backup's own floor.

**Tests.** `a_backup_stays_sound_if_the_store_has_its_slots_but_other_collections`.

**Cost.** A listing and four reads for each log that has been collected.
