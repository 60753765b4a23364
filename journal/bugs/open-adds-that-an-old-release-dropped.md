# An upgrade doubles, or never sends, captures that a release before 0.2.0 had dropped

**Found by** a review of what had left the known issues without a fix.

**Cause.** 0.1.0 and c35b7ec forgot the adds that an open couldn't read, in the same way as those that had expired. Their uploads then moved the stream's mark past them, and the cloud kept only the mark.

## Dropped in the last week

1. The adds had arrived, and the reply was lost. They must not be sent.
2. They had not arrived. They must be sent.

The folder and the mark are the same in both. The test of the first has the very input of `adds_that_an_open_dropped_in_the_middle_of_a_stream_are_sent_under_new_ids`, which demands the opposite. The conversion sends them, as a double does less harm than a loss.

While the region's log still has those slots, the cloud could tell. 0.2.0 [asked it about each add](written-off-in-mid-stream.md), in sync format 1. That was not brought back, as format 2 has no such question.
A folder that syncs once under 0.2.0 on its way gets that answer. Once a held capture is erased, nobody can tell.

**Test,** expected to fail: `adds_that_had_arrived_unconfirmed_when_an_open_dropped_them_are_not_sent_again`.

## Dropped longer ago

1. The adds were confirmed, held, acknowledged and erased, and the tablet let them expire. They must not be sent.
2. They were dropped unsent. They must be sent.

The old release's report of the loss lasts a week, so the ledgers are the same. An erased held capture leaves no trace, so the stores are too. The first is what every sound tablet looks like, so they are not sent.
Sending them [was built twice](written-off-long-ago.md), and [doubled thousands of sound tablets' captures](upgrade-took-back-sound-writes.md).

**Test,** expected to fail: `adds_that_an_open_dropped_in_the_middle_of_a_stream_long_ago_are_sent`.

A retry with two missing segments [may be doubled too](../converting-a-folder.md#what-is-left), and no test shows that.

**An independent reader** found that a fix is impossible only for held captures that the cloud has erased. For the last week's adds, format 2 could ask what 0.2.0's inquiry asked. That is not built.
