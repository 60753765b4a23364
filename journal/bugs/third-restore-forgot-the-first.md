# After three restores, `promote` skipped a live capture

**How it showed.** An independent test of the back office: a restore undid a promotion. An older backup was restored, and then a newer one. The capture could no longer be promoted.

**Cause.** The second restore's lost time replaced the first's, and the third dropped that whole. The undone promotion then counted in the log again.

**Fix.** A graft logs the backup's own lost times, and goes back to those.

**Test.** `a_promotion_that_a_restore_undid_stays_undone_whichever_backups_follow`.

**Cost.** One optional field, which 0.3.0 skips.
