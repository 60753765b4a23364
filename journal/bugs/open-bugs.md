# Open bugs

[The known issues](../../README.md#known-issues) list them. Most have a file of their own here, whose name starts with `open-`. This page has what no test shows yet, and [another](struck-leads.md) has the leads that were struck.

## Seen once or twice

- Exports got 500 in seven random histories after the loss of the second newest edition, and were wrong in two after rollbacks with damaged editions. One backup failed `verify`. None of these repeated, and all came before [the fix for lost editions](lost-edition-undid-a-rollback.md).
- Just after a restore, a sync beside a paused node took 6.7 s and 5.2 s, on a busy machine.

## Leads

- A tablet still sends `were_shared`, which the cloud now ignores.
- Four of a tester's random histories of restores, with wrong calendars, differed from its model where 0.3.0 didn't. [Our model](../a-model-of-restores.md) has no wrong calendars.
- A fast calendar's logged time shifts a whole later open, so a lost tablet's writes may pass its replacement's.
- A filter on a unique string took five times as long once every search checked what it reads.
- A command's seven retries count over its whole run, so one import gave up at its eighth scattered 502. About 2% of kills of an import left a rerun with 409.
- Four stalled writers on a tablet's local port blocked adds for 60 s. After kills on a full disk, about 2% of syncs got 507, in 0.3.0 too.
- 503s whose messages differ still back off for each region alone. A gateway's 403 with a page of 200 KB costs 117 MB a day.
- A rollback gets 500 in place of 410 after a lost edition.
- Two need real Windows, so nobody has tried them. Its check of a certificate may block syncing for 10 s while it fetches revocations. And an export to a network share may report a failure though its file is whole, as a share can't flush a folder.

## Tests that have become weaker

Two limits on the codes that are scanned, in `crates/index/tests/search/{main,drift}.rs`, [apply to tighter clusters](../stopping-by-proof.md) than they did. They count work, which the new stop rule can't keep so low. Recall is still asserted on the old data.

The simulator's workload accepts a `Conflict` that 0.3.0's didn't, if the tablet has had the record's receipt. [Four of its checks](simulator-excuses.md) were widened in 0.4.0 because they failed right answers. One has gone since, and two have been narrowed.
It lets a tablet that lacks one of its regions become incomplete after any fault of its disk since the open, where the reason is a fault as it joins that region.
It counts a capture's retention from its first upload, as 0.3.0's did, which could excuse a loss. [The simulator's note](../simulator.md) lists its other allowances.

`95` now finds `PF:.95`, as in 0.3.0, where a test had forbidden that. The helper `has_capture` promotes with a cursor just after its capture, and so steps around [a limit of cursors](commands-cannot-promote-a-followed-capture.md).
The tests of a slow node keep the store's time right. With an outage of 70 s, a lost tablet that is seconds off still wins on real nodes. The control of `untouched_feed_export_is_refused_as_reordered.py` fails too, as any repeated id is refused.
No one test shows that a node frees the place of [a stalled export](paused-reader-lost-its-export.md). Two show its halves, and an independent test saw it on real nodes.
