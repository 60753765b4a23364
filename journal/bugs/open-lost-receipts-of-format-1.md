# A tablet of 0.2.0 gets no more deletes once its unread receipts are lost

**Found by** a review of what had left the known issues without a fix.

**How it shows.** It takes a lost blob, and a tablet that has been away for longer than the log's retention. Its syncs are refused, with advice to enrol it under a new name. It goes on searching the version that it has.

**Why the cloud refuses.** Take a tablet's held capture, and the back office's delete of that id.

1. The delete was logged first. The capture is live, and the tablet must go on searching it.
2. The capture was logged first. It is deleted, and no tablet that names a later version may return it.

A held capture is no record, and a write in format 1 has no time of its own. So only the log and the receipts had that order. With both gone the store is the same in either history, and so is the tablet, which had read neither.

| Option | What it breaks |
| --- | --- |
| Serve it versions without those receipts | Promise 3, in the second history. |
| Tell it that all its earlier captures have ended | Promise 1, in the first. Its searches still say that they are complete. |
| **Refuse** | No answer is wrong, but later deletes don't reach it. |

The tablet has been upgraded by now, as the cloud refuses older ones. But release 0.4.0 has no way either to say that its captures are in doubt.

**Test,** expected to fail: `a_tablet_whose_receipts_are_gone_from_the_log_too_goes_on_getting_deletes`.

**An independent reader** found that this stands only for held captures. Where nothing was ever held, the receipts could be made again from the streams' marks. That is not built.
A checkpoint from before the upgrade doesn't say whether anything was ever held, so that would help few of these stores.

**Whether the information is gone.** The order of a held capture and a delete is. But the refusal is wider than it needs to be. Every held capture of the lost span was acknowledged, or the log would still have it.
So a tablet could end those captures, report that as damage, and go on, which loses less than the new folder that the refusal advises. That needs a field in the poll, another in the receipts, and a new kind of report. It was weighed, and not built.

No rule in the cloud alone mends the test either. `only_a_tablet_that_lacks_receipts_which_are_gone_from_the_log_too_is_told_no_version` demands the refusal for the same gap, and what the gap held is what was lost.
