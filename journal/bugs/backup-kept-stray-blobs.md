# A restored store kept deleted records past their erasure

**How it showed.** Ninety days after a restore from a backup of a busy cloud, the payloads of a deleted region were still in the store. An independent tester of the operator's tools found it.

**Cause.** A backup copies blobs last, so it has those of snapshots that it lacks. A blob is swept only once the chain has passed its number, and a quiet region's never did.

**Fix.** A collection commits empty snapshots up to the highest number that a blob or a part has. Deleting them at once was rejected: the log may still name an import's parts,
and the sweep is safe only because it goes by the chain.

**Test.** `the_blobs_of_snapshots_that_a_backup_lacks_are_erased_in_that_time_too`.

**Cost.** One small object for each snapshot that was published during the backup. Stores that were restored earlier are mended too.

**Stripes too.** Another tester of the operator's tools found the same for the long bodies of slots that a backup lacks. A collection now removes the stripes that lie more than one slot past the log's end, and those of a write that lost the last slot.
It lists them before it reads that end, and first checks that no slot is missing. `the_stripes_of_slots_that_a_backup_lacks_are_erased` tests it, and the tester's script failed before. It costs one more listing for each collection.
