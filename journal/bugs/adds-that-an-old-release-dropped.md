# An upgrade doubled, or never sent, captures that a release before 0.2.0 had dropped

**Found by** a review of what had left the known issues without a fix.

**Cause.** 0.1.0 and c35b7ec forgot the adds that an open couldn't read, in the same way as those that had expired. Their uploads then moved the stream's mark past them, and the cloud kept only the mark.

## Dropped in the last week

Such adds must be sent unless they had arrived with their reply lost. The folder and the mark are the same either way, and the conversion sent them all.

**Fix.** Before it sends any, the tablet asks which of them the region's log has, much as 0.2.0 [did in sync format 1](written-off-in-mid-stream.md). One that has arrived gets its first id back, and the receipts are read again, as it has missed them.

**Tests.** `adds_that_had_arrived_unconfirmed_when_an_open_dropped_them_are_not_sent_again`, and `dropped_captures_that_had_arrived_are_found_again_and_not_sent_twice`, which edits a copy of a frozen ledger.

**Cost.** A request for up to 256 adds. One whose slot the log has erased is still sent, as a double does less harm than a loss. So are all of them behind a node of 0.4.0.

## Dropped longer ago

1. The adds were confirmed, held, acknowledged and erased, and the tablet let them expire. They must not be sent.
2. They were dropped unsent. They must be sent.

The old release's report of the loss lasts a week, so the ledgers are the same. An erased held capture leaves no trace, so the stores are too. The first is what every sound tablet looks like, so they are not sent.
Sending them [was built twice](written-off-long-ago.md), and [doubled thousands of sound tablets' captures](upgrade-took-back-sound-writes.md). An independent reader agreed that nothing tells the two apart for held captures that the cloud has erased.

**That holds only once the log has let go of them.** It keeps 30 days, and held captures until they are acknowledged. So the tablet asks which of them the log proves missing, and sends only those.
The log proves that if it has erased nothing, or still has an earlier add of the stream. It proves nothing after a restore or the region's deletion. Each request repeats the last add that was not missing, so no proof outlives a collection.
An add that a later write may have ended only joins the feed. [The rest stays open](open-adds-dropped-before-the-logs-start.md).

**Report.** `verify` names a folder that has such adds, before its conversion and until they expire after it. So it also names a sound folder of those releases whose log still has expired adds.

**Tests.** `adds_that_an_open_dropped_long_ago_are_sent_if_the_log_proves_them_missing`, `an_add_is_missing_only_if_the_log_is_whole_or_has_an_earlier_one`, `captures_that_were_forgotten_long_ago_and_had_arrived_are_not_sent_twice` and `verify_names_a_folder_whose_captures_may_have_been_dropped_long_ago`.

A retry with two missing segments [may be doubled too](../converting-a-folder.md#what-is-left), and no test shows that.
