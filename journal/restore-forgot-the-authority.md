# A restore lost the certificate authority that tablets trusted

**How it showed.** An independent tester turned TLS on after a backup, and restored it. The first node made a new authority, and no tablet could sync.

**Cause.** The authority is in no log, so nothing carried it over.

**Fix.** `restore --lost-store` copies the lost store's, if the backup has none. One that a node has made there meanwhile stays, as tablets may have been given it.

**Test.** `a_certificate_authority_that_is_newer_than_the_backup_is_carried_over`. The tester's script failed before.

**Cost.** One read and one write.

**That first regressed,** as another tester showed: it read the lost authority even when the backup had one, and copied it unchecked. One that can't be read is now a fault that `--accept-loss` passes, and an unreadable lost audit stops nothing.
