# An upgrade took a key's earlier capture for the one that was written off

**How it showed.** After an upgrade, a written-off correction was never sent, nor were the 900 captures before it, and a written-off delete was dropped. An independent
tester of upgrades found all three. Two came with [the inquiry](written-off-in-mid-stream.md).

**Cause.** A record with the id, or a receipt of its delete, counted as proof that this write had arrived, and then for those before it too.

**Fix.** Only the log, or a record or held capture with the same vector and payload, proves that. If the id has any other history, a recent write is logged again.
An older one goes to the feed alone, since as a record it might undo a delete. What only seems to have arrived is asked about too.

**Test.** `an_inquiry_tells_the_adds_that_arrived_from_those_that_a_mark_has_passed`. The tester's runs with both released binaries pass.

**Cost.** An old capture that had arrived, and has been deleted or patched since, is in the feed twice if the log no longer has it.
