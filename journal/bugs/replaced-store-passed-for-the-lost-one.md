# A store that an earlier restore had replaced passed for the lost one

**How it showed.** An independent test of the operator's tools: at a cloud's second restore, `--lost-store` still named the first store. The restore exited 0, and a revoked tablet worked again.

**Cause.** A store with a later history than the lost one was always taken for the live store, into which an old one is merged late.

**Fix.** That is a loss if the store is a backup, or is known to have gone back. A restore notes in the backup's mark that it is about to begin a history, so that one which is killed just then can be run again.

**Test.** `a_lost_store_from_before_the_backups_own_restore_passes_for_no_whole_one`.

**Cost.** None. A snapshot that nobody has found out still looks like the live store.
