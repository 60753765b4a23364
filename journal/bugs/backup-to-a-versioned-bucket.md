# A backup kept erased records in a bucket with versioning

**How it showed.** A reader of the code noticed it, and a script confirmed it. The manual says that a backup loses a deleted record at its next update, but such a bucket keeps it, and `backup` exited 0.

**Cause.** Only nodes checked their bucket.

**Fix.** `backup` makes the same checks of its target, unless it is given `--allow-versioning`. It does so before it copies anything. A probe that a killed check leaves behind doesn't count as the target's contents.

**A wrong guess.** At first it checked after the copy, so that a nightly job which nobody watches would go on making its backups. But by then the bucket had the records for good.

**Test.** `tests/faults/restore/backup_keeps_erased_records_in_a_versioned_bucket.py`.

**Cost.** Such a job makes no backup until it gets the option. Each run to a bucket makes a dozen more requests.
