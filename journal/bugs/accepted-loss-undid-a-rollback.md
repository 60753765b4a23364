# A restore that accepts a lost slot undoes an earlier rollback

**Found by** an independent test of the fix for lost editions, which caused it. Release 0.3.0 and the build before the fix refuse that restore, and so lose nothing.

**How it showed.** A rollback's target has expired. The store loses the log's slot of a later write, and the rollback's edition is damaged. `restore --accept-loss` exits 0 and names only that slot. The region then has the record that the rollback removed, and lacks the one that it brought back. `verify` says sound.

**Cause.** `take_back_to` now steps over an unreadable edition, even one that the log still bears out. `cut_after` deletes it, its sound checkpoint and all later editions. Those are the signs that `check_may_skip` looks for, so the rollback is then skipped.

**Fix.** That step is undone, so such a restore is refused again.

**Test.** `tests/faults/operations/accept_loss_undoes_a_rollback_whose_edition_is_damaged.py`, which is run by hand, since its set-up goes by time. CI has no test of this.
