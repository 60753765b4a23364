# Backups and restores forgot what no log holds

**How it showed.** An independent test of the operator's tools: after a restore the status called every tablet never seen, and a finished wipe still to come. Reading showed the same for `leaving/` and `restore-drill`.

**Cause.** Each command named what it copied, so a new name in the store was left out by default.

**Fix.** One table in `node/contents.rs` says for every name what both commands do with it. A test fails if the manual's layout has a name that the table lacks.

**Test.** `what_tablets_have_reported_outlasts_a_restore` and `a_backup_of_a_drills_copy_passes_for_no_lost_store`.

**Cost.** A backup reads each node's reports, and one small object for each tablet that has been moved.
