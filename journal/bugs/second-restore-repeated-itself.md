# A second restore repeated the lost rollback and deletes

**How it showed.** After a restore and 1,100 upserts, the same command left 20 of 1,120 records.

**Cause.** A restore knew its own writes only by their request ids, of which a region remembers 1,024.

**Fix.** Each commit of a restore records, in the region's state, the lost slot that it reaches. That is never forgotten, and is itself carried over by
a later restore. A lost delete or rollback also spares every id that the restored store has written since the backup, which protects a store
that an earlier release restored.

**Tests.** `a_second_restore_repeats_nothing_however_much_was_written_since` and
`what_the_back_office_wrote_after_going_back_outlasts_a_lost_rollback_or_delete`. An older test expected a lost deletion of a region to remove a
record that the restored store had confirmed later. It now expects that record to stay.

**Cost.** Store format 3, and 24 bytes of a region's state for each lost history.
