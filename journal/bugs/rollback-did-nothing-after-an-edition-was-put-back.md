# A rollback changes nothing once a damaged edition is put back

**Found by** an independent test of backups, in random histories with damaged editions. Release 0.3.0 rolls back rightly.

**How it shows.** A node passes over a damaged newest edition, and the operator then puts it back. A rollback to the version before it is confirmed, but goes to the damaged edition's version, so the records that it should remove stay. `verify` finds nothing.
No operator is needed if a backup has the sound edition: its update and a restore give the same. A bundle of that earlier version is also of the later one.

**Cause.** The link of the earlier version names the damaged edition's number, as the edition before stood in for it. `snapshot_at` turns to the one before only if that read fails, and doesn't compare the version of a sound one.

**Fix.** `stored_snapshot` takes only an edition of the version that was asked for. It goes back past those that are damaged or of a later version, and fails if it finds none.

**Test.** `tests/faults/operations/rollback_does_nothing_after_an_edition_is_put_back.py`.

**Cost.** One more read for each edition that was passed over.
