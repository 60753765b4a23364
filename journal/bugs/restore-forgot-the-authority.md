# A restore lost the certificate authority that tablets trusted

**How it showed.** An independent tester turned TLS on after a backup, and restored it. The first node made a new authority, and no tablet could sync.

**Cause.** The authority is in no log, so nothing carried it over.

**Fix.** `restore --lost-store` copies the lost store's, if the backup has none. One that a node has made there meanwhile stays, as tablets may have been given it.

**Test.** `a_certificate_authority_that_is_newer_than_the_backup_is_carried_over`. The tester's script failed before.

**Cost.** One read and one write.

**That first regressed,** as another tester showed: it read the lost authority even when the backup had one, and copied it unchecked. One that can't be read is now a fault that `--accept-loss` passes, and an unreadable lost audit stops nothing.

**Damage to the backup's went unseen.** A third tester flipped a bit in the authority, and in the salt. `verify` said "sound", though no TLS node could start, or no token be made. It now reads both, and a restore replaces a damaged authority with the lost store's.
The test is `verify_reads_the_salt_and_the_certificate_authority`.

An authority that a node has made on the backup still stays. A fleet that has been given it since would be cut off by the lost one, and no store says which the tablets have. `so_is_it_if_a_node_has_made_another_on_the_backup` is expected to fail.

**Since then** a node refuses to make an authority on a copy that `backup` made, [until its restore](tablets-met-an-unrestored-backup.md): `a_node_makes_no_authority_on_a_backup_before_its_restore`. The case above is left only for a snapshot that is put back in place.
