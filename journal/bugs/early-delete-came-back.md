# A delete from before a restore came back in the next one

**How it showed.** Reading the code found it. A record was deleted on Monday's backup before `restore` had run. When Tuesday's backup was later restored after that store, the record was back, and the restore said nothing.

**Cause.** The lost log had that delete before the ones that were carried over into it. Tuesday's backup had those, and so was taken to have all before them. The delete's version was no help, as it had the number of an older write.

**Fix.** Each removal is judged by itself. A restore that finds such writes logs where its backup ended, and a later one counts them as made at the version that this restore led to.
A carried add that was overtaken no longer counts as later than the write that overtook it.

**Tests.** `a_delete_that_an_older_backup_took_before_its_restore_holds_in_a_newer_one` failed before. `so_it_has_if_backups_took_deletes_before_they_were_restored` holds random histories to the model.

**Cost.** One more kind of entry in format 3.

**Still open.** That model test found another form in 4 of 3,000 seeds. If the older backup had taken a write, a lost deletion of the region only emptied it id by id, and so is not in its log. A newer backup then keeps the records that it alone had.
Recording it as a deletion was weighed on paper: that would also delete the captures which had spared the region. `a_deletion_that_only_emptied_an_older_backups_region_holds_in_a_newer_one` is expected to fail.
