# A repeat after a restore ran again, or claimed a success that was lost

**How it showed.**

- A tablet was revoked while a backup ran. On that backup the same request got 200, and the token still worked.
- The first write after a backup was an upsert, whose record was later deleted. After a restore with the lost store, a late repeat brought the record back.
- If the backup was over two weeks old, every repeat from the lost history ran again.

**Cause.** A backup copies the claims after the logs, and a stored answer was repeated without a look at the log. A claim that names the backup's last slot fits both histories, and the restored one has
no verdict after it. And the lost store's claims kept their periods, which lay in the restored store's future.

**Fix.** A stored success names a slot at or after its verdict, and holds only in a log that has that slot. A restore writes the lost claims into its own current period, and marks them.
A marked claim without a verdict gets the 409 that says to check.

Moving the restored store's time up to the lost one's would have kept the periods. Done last, it makes the slots just carried over look as old as the backup. Done first, it lets a sweep take the versions that a lost rollback needs.

**Tests.** `a_backup_repeats_no_success_of_a_write_that_it_lacks` and `the_first_write_after_a_backup_does_not_run_again_after_a_restore`, in `crates/cloud/tests/node/admin/late_copies.rs`. Both failed before.

**Cost.** A repeat of a stored success reads the log's head and at most one slot. Each run of a restore writes all the lost claims again. A repeat of a write that the restore did carry over gets 409 and not its first answer.
