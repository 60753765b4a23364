# A restore undid a snapshot's rollback

**How it showed.** An independent test of the back office: a region was rolled back on a snapshot, to before some mistaken deletes. The restore then carried over the lost store's share of those deletes.

**Cause.** Salvaged writes count as earlier than the snapshot's, but are logged after them, where the rollback doesn't reach.

**Fix.** If the snapshot has gone back to a version that both stores share, the back office's lost deletes and rollbacks are not logged, and the restore lists that rollback as kept. Tablets' deletes and a deletion of the region still count.

**Test.** `a_snapshots_rollback_undoes_the_back_offices_lost_writes_and_no_tablets`.

**Cost.** None.

**That first went too far.** A test of the fix found that a backup's rollback undid a delete of the history that had replaced the backup's. The rule now holds only if the lost store has not been restored since: `a_backups_rollback_undoes_no_delete_of_the_history_that_replaced_it`.
