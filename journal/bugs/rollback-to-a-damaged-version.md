# A rollback to a damaged version stopped its region for good

**How it showed.** An independent tester of the operator's tools flipped a bit in a blob that only a superseded version needed. `verify` said "sound". A rollback to that version got 500, and so did every read and sync of the region from then on. Commit c35b7ec has it too.

**Cause.** The rollback was logged before anything had read that version, and the publisher could not get past its slot. `verify` read only the newest snapshot.

**Fix.** A rollback first reads all that it will need, writing nothing, and gets 410 if any of that is damaged or missing. `verify` reads what every kept snapshot has, each extent once.

A rollback that is logged all the same, as by an earlier release, is published as a version that changes nothing, once a second reading has met the damage too. The snapshot lists it, so no copy of its request is ever confirmed.
That mends a region that has stopped already. A copy of the store with such a rollback still unpublished is not whole, as the store that it came from may have confirmed it, so `restore` refuses that.

The version can't be recomputed: an import's records are nowhere else.

**That first left the log saying otherwise,** which I had taken for harmless. Another tester showed that `restore --lost-store` then made the skipped rollback in the backup, and brought back a deleted record.
A restore and a promotion now ask the publication which rollbacks it has skipped, and the one reader of the log leaves those out. So it does with one that was logged after its version had expired.

**Tests.** The three in `node/rollbacks.rs`. The testers' scripts failed before.

**Cost.** A rollback compares two catalogs and reads what comes back twice. `verify` reads about a week of superseded blobs more.

Release builds of 9591a51 and bce00392 were timed in turn, three times each, on a folder store of a heavily loaded machine. The region had two imports of 60,000 vectors of 256 values, and 100 small changes of uneven size.

| Seconds | Before | After |
| --- | --- | --- |
| A rollback by three changes | 0.06, 0.07, 0.06 | 0.07, 0.11, 0.10 |
| A rollback of the second import | 1.03, 1.28, 1.00 | 1.03, 1.50, 1.79 |
| `verify` | 0.35, 0.31, 0.55 | 0.52, 0.60, 0.71 |

The first reading also regressed: in a log that had lost its last slot, it asked for that slot for ever. It now calls that damage: `a_rollback_is_refused_if_the_log_has_lost_its_last_published_slot`. That tester's script hung before.

## Damage in the newest version

**How it showed.** An independent tester of that fix removed a blob of the newest version, and rolled back to a sound one, as an operator would. The rollback was logged, and the region then stopped.

**Cause.** Only the first reading could tell that a rollback must be skipped, and it reads less than the rollback does. The rest includes the codes that go, and whichever runs happen to be merged.

**Fix.** The publisher now tries the rollback itself a second time, and skips it if that meets damage too. The empty version merges nothing, or it could meet the same damage. Its caller gets 500, and no record changes.

That alone would have let a restore succeed without a rollback that it had to carry over, where it used to stop. So a restore and `verify` read the whole newest version for each rollback that is yet to be published.

Having every rollback read that first was rejected. It would refuse those that succeed today and leave the damage behind, and a rollback of three records would read the whole region.

**Tests.** `a_rollback_away_from_a_damaged_version_stops_no_region` was expected to fail, and passes, as does the tester's script. `no_restore_succeeds_without_a_rollback_that_damage_to_the_backup_keeps_from_it` guards the restore.

**Cost.** A restore reads a region twice more for each rollback that it carries over. That is not timed.

**Still open.** Any other write that needs a damaged blob of the newest version stops the region until that is put back. It has been confirmed, so it can't be skipped, and a blob may hold imported records that are nowhere else.
Refusing it first would have every write read the publication. That was only weighed, and `a_delete_from_a_damaged_version_stops_no_region` is expected to fail.

## An old node dropped the list

Reading the code showed that a node of c35b7ec drops the snapshot's list of skipped rollbacks when it publishes, as it does any field that it doesn't know. With that release's binary, a later restore then made the skipped rollback, and brought back a deleted record.

The list is now in the tree of digests, above every version, which that release carries along. It costs no read in a region that has skipped none. The same steps now keep the records. They need the old binary, so no test in the project has them.
