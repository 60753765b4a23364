# A backup of over 30 days kept its own assignments

**How it showed.** An independent tester of the operator's tools restored a backup of 33 days with `--lost-store --accept-loss`. A tablet that had been reassigned a minute before went back to its old region, and new regions shared again.

**Cause.** The control logs had no slot in common, so all that the backup had was taken for an operator's newer edits.

**Fix.** If it is the lost log that no longer reaches back, the backup's own slots are read, and only those dated after the lost log's last count as edits.
That first went for tokens too, and the simulator then lost a token that had been issued on the backup, in 14 seeds of 2,000. So a copy on which a node has run keeps its working tokens, whatever the dates.
Keeping its revocations too wiped a tablet that had been enrolled again since a snapshot, as another tester showed.

**Test.** `a_backup_past_the_logs_retention_keeps_only_what_was_decided_on_it_since`. The tester's script failed before.

**Cost.** That case goes by calendars, and still needs `--accept-loss`.
