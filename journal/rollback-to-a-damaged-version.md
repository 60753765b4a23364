# A rollback to a damaged version stopped its region for good

**How it showed.** An independent tester of the operator's tools flipped a bit in a blob that only a superseded version needed. `verify` said "sound". A rollback to that version got 500, and so did every read and sync of the region from then on. Commit c35b7ec has it too.

**Cause.** The rollback was logged before anything had read that version, and the publisher could not get past its slot. `verify` read only the newest snapshot.

**Fix.** A rollback first reads all that it will need, writing nothing, and gets 410 if any of that is damaged or missing. `verify` reads what every kept snapshot has, each extent once.

A rollback that is logged all the same, as by an earlier release, is published as a version that changes nothing, once a second reading has met the damage too. The snapshot lists it, so no copy of its request is ever confirmed.
That mends a region that has stopped already. A copy of the store with such a rollback still unpublished is not whole, as the store that it came from may have confirmed it, so `restore` refuses that.

The version can't be recomputed: an import's records are nowhere else.

**Tests.** The two in `node/rollbacks.rs`. The tester's script failed before.

**Cost.** A rollback compares two catalogs and reads what comes back twice. `verify` reads about a week of superseded blobs more. The log still has a skipped rollback, so `restore --lost-store` makes it in a backup that can.
