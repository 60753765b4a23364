# After a lossy restore, an import ended a correction unlisted

**Found by** a review of the design.

**How it showed.** A closed app had an unsent correction, and the back office repeated an `import --overwrite` after `--accept-loss`. The correction lost, nothing was listed, and a lookup showed it as the winner.

**Cause.** The check and the lookup read the log, which doesn't list an import's ids. A write that beat the back office's was not listed either, though it may have been a resend.

**Fix.** Imports are in [the one stream of an id's writes](../clashing-adds.md). Every unconfirmed write from before the tablet heard of the restore is checked, and listed if it meets the back office's, whichever wins.

**Tests.** `import_ends_a_correction_unlisted.py`, and `a_write_from_before_a_lossy_restore_is_listed_though_it_beats_the_back_offices`.

**Cost.** One check of each tablet's backlog after such a restore. A lookup with `writes` lists an import as an `office_upsert`, and reads its parts if the publisher's timestamps allow that it has the id.
