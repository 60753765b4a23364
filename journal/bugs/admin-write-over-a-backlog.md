# An admin write ended captures that the cloud had never seen

**What went wrong.** An independent test of the back office made 300 corrections offline, synced briefly, and rejected the old captures. That ended 280 of the 281 corrections that came later. A region's deletion ended 1,877 such captures.

**The cause.** An admin write takes its tablet's highest logged time. Deletes go up first, so that was above all the unsent adds.

**The fix.** A region notes the adds that a tablet has announced for it. Until they have come, it keeps a delete's time for that id alone. An admin write gets the highest time of its own id,
in the fields that promotions already used. An import or a deletion gets the time of the adds, and the publisher keeps the ids that are above it.

The highest add's time alone would have an upsert lose to a logged delete of its id. Asking the publisher for each id would have writes wait for publishing.

**The tests.** `crates/field/tests/field/writes/backlogs.rs`.

**What it costs, and what is left.** About 18 bytes of a checkpoint for each delete, while adds are awaited. The old rule still applies past 65,536 such deletes, after a checkpoint by a node of 0.3.0,
and to imports and deletions while nodes of two releases run.

**An independent test of the fix** found two more bugs. Only the first upsert beat the deletes that were still following a move, as other regions' times were compared with the back office's
own. That is fixed, and `second_upsert_loses_to_an_older_delete.py` shows it. The other is open: a node of 0.3.0 that starts after a deletion is logged, and publishes it, drops the deletes that went ahead.
