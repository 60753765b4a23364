# A rollback left held captures ended

**What went wrong.** An independent test of tablets' writes rolled back a promotion, and the tablet lost the capture that the cloud held as live. An independent test of the back office saw the same with an import,
and found that no rollback undid its delete of a held capture. A restore from before a promotion also took an old capture from its tablet.

**The cause.** The tablet retired an add for good at the first receipt above it. The cloud had its own rule, in which upserts could be undone and deletes couldn't.
And an original expired a week after its confirmation, so an old one went as soon as it was promoted.

**The fix.** One rule: a held capture is live unless its id's present winner is at least as high. The cloud ignores tombstones, and the tablet goes by the newest receipt.
An original stays for the retention after the receipt that retired it, and until a poll has then found the region in step.

**The tests.** `crates/field/tests/field/writes/held.rs`.

**What it costs, and what is left.** A held capture that the back office deletes stays on its tablet's disk for about 8 more days. No rollback gives a tablet back a capture
that expired before it heard of the rollback: on a short disk, or if it was deleted or overwritten in a region that the tablet then left. The cloud can still promote those.
