# A restore took a lost store that had gone back for a whole one

**Found by** an independent test of restores.

**How it showed.** The store went back, and the cloud closed. A restore by the manual's steps exited 0, with a revoked tablet working and no floor under the timestamps. So did one that was given a backup as its lost store.

**Cause.** Only the restored store's evidence was read, and finding no fault counted as having every write.

**Fix.** Both stores' evidence is checked against the lost logs, and a lost store that is marked as a backup is a loss.
Setting the floor at every `--accept-loss` was tried and taken back: with a whole lost store it made tablets' unsent writes lose for nothing.

**Tests.** `a_lost_store_that_is_known_to_lack_writes_stops_a_restore_that_changes_nothing`.

**Cost.** A copy that `backup` made of a dead store needs `--accept-loss` to serve as the lost store.
