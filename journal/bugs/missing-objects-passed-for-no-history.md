# Missing objects passed for a history that never was

**How it showed.** An independent tester of the operator's tools found two forms.

- A lost store lacked both a region's log and its publication. `verify` called it sound, `restore --lost-store` succeeded, and a deleted record came back.
- A backup lacked `published/`. `verify` called it sound, and the restored region had 0 of its 500 imported records. A tablet then erased its own.

**Cause.** An empty log is also how a new region looks, and a missing publication is also one that is behind. The publisher took missing parts of an import for expired ones, and skipped the import.

**Fix.** A region that the control log names must have a log. A lost log must not end before the backup's, which is known while no node has run on the copy. Parts that the snapshot still accepts can't have expired,
so their absence is damage, and stops that region's publishing. `verify` and `restore` share one check that all of the unpublished log can be published.

A second tester found two more. A restore now checks that the backup's regions have logs too, and both commands check that no log ends before the slot that the audit has read in it.
A missing last slot that the audit had not reached, and that nothing was published from, still leaves no trace: the store has the very bytes that it had before that write. `a_missing_last_slot_is_noticed_though_nothing_has_read_it` is expected to fail.

**Tests.** The last four in `restore/damage.rs`, and `a_restore_stops_if_a_lost_log_ends_before_the_backups`. The tester's scripts failed before.

**Cost.** A region whose first write failed for good was reported too.

A third tester showed that a sound backup could catch a region between its name and its first slot, and was then refused. `backup` now waits up to 10 s for that slot:
`a_backup_waits_for_the_first_write_of_a_region_that_has_only_its_name`. That left a snapshot of that moment, and a backup during a cloud's first import.

So a region's log now gets a first slot, with no op, before the region gets its name. `a_snapshot_of_any_moment_in_a_regions_first_write_is_sound_and_is_restored` failed before. It costs a region's first write one more commit.

A region that an earlier release named, and never wrote to, is still reported until any write reaches it. No rule can spare it: that store has the very bytes of a backup by that release which has missed the region's log.
