# A backup kept erased records in a bucket with versioning

**How it showed.** A reader of the code noticed it, and a script confirmed it. The manual says that a backup loses a deleted record at its next update, but such a bucket keeps it, and `backup` exited 0.

**Cause.** Only nodes checked their bucket.

**Fix.** `backup` makes the same checks of its target, unless it is given `--allow-versioning`. It does so after the copy, so a nightly job that nobody watches goes on making its backups.

**Test.** `tests/faults/restore/backup_keeps_erased_records_in_a_versioned_bucket.py`.

**Cost.** Such a job exits with an error until it gets the option. Each run to a bucket makes a dozen more requests.
