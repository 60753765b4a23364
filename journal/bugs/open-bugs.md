# Open bugs

The README's known issues list them. Most have a file of their own here, whose name starts with `open-`. This page has what no test shows yet.

## With no test

Writes and resends:

- A seeded tablet that deleted something, never synced and was rebooted still beats its replacement. [Two more cases](../dating-opens.md#what-is-left) need copies of a folder.
- The same content [is a conflict](same-content-as-an-admin-record.md) for a record from before the tablet's enrolment, or from 0.2.0.
- [Resends](../resends.md#what-is-left) by tablets of 0.3.0 and 0.2.0 undo a snapshot's writes, and take the backup's mode. A snapshot's deletion of a region isn't repeated.
- With over about 130 former regions that have long names, a survey outgrows a sync of 10 KB.

Searches and files:

- Codes from before 0.4.0 keep their recall until their records are written anew.
- `101` misses `poles 98,101 replaced`, and no typo is forgiven in `ARR 7613-02`.
- Cursors, groups and a tablet's hiding of records [rest on 64-bit hashes](../records-that-collide.md#what-is-still-open).
- An `--ids` file still shifts if its heading looks like an id and its last id is missing. A right file can have the same bytes.

The store:

- An update of a backup refuses a newly damaged slot until that has expired, which for an epoch takes eight retrains.
- While an index of originals is lost, deleted records stay in the blobs that it could name.
- A token from after the backup can't be wiped once the later store is gone.
- A salvaged region takes a cursor past promotions that the restore has undone. A tablet of 0.2.0 still finds a deleted region's collected held captures.
- A closed cloud's revocation doesn't stop a commit that has been stuck since before the closure. That came with [a fix](closed-cloud-forked-its-logs.md).
- A lost newest edition [still forks](lost-edition-forked-tablets.md) a tablet of 0.2.0.

## Seen once

- Beside a running node of 0.3.0, 10 of 21 closures ended badly once the lost objects were put back: with forks, broken chains, or a cloud that stayed closed.
- A lost tablet that was steadily 10 s fast, and rebooted, beat its replacement.
- An upgraded tablet that hadn't synced hid a read-only region's copy of a record until its sync. A wiped and seeded one hid a newer copy while offline.
- After a wipe on a read-only disk, a restart showed everything again until the next sync.
- A lost newest edition had a backup's update refused as one of "another store".
- Reading the feed writes to the store, so an export of it got 503 while the bucket refused writes.
- Under `f16`, `like` gave 409 for a copy that `get` gave. `match "132000"` missed `132,000V`.
- A deleted region that late captures revive takes the collection's capture mode, and so may share.
- Two copies of one refused patch got 404 and 409. A tablet lost a region after a move away and back, and a kill, among nodes of two releases.

## Leads from reading

- Spawned tasks may write on after a claim has lapsed. `backup` doesn't check its target for versioning.
- A node of 0.3.0 drops `Move.slot`, so a later move may inherit an earlier one's time.
- The held and promoted captures of a region that a tablet has left seem never to expire.
- A store that refuses to take dates may block downloads.

## Tests that have become weaker

Independent readers found that these replacements let more through than the tests before them. Each must be made as strict again.

| Where | What it lets through |
| --- | --- |
| `crates/sim/src/run/races.rs` | An open that no clock can place may have any earlier time, so a slow calendar's or a new image's write may lose to what is logged. |
| `a_delete_beats_an_earlier_folders_add_whichever_calendar_was_wrong` | One of its ten cases no longer reboots. With the reboot it is an open bug. |
| `crates/sim/src/tablet/workload.rs` | `Conflict` on an incomplete tablet, for an id that only the back office wrote. |
| `crates/sim/src/tablet/{checks,faults}.rs` | Checks other than of `get` and `list` count a passing read error from when it is set up. |
| `crates/sim/src/model` | `is_uncovered_for` excuses a capture that a rollback uncovered, though it was ended again before the backup. |
| `crates/sim/src/run/races/times.rs` | Either order of an admin write and a tablet's, between its region's highest time and the highest anywhere. |
| `crates/sim/src/run/restore.rs` | `is_held_again` is a new excuse, and `!is_whole` excuses any fault of that region's rollbacks. |
| The publisher's model of receipts in format 1 | The answer as of any later rollback. It also shares code with the product. |
| `crates/codec/tests/codec/near_ties.rs` | Five cases no longer test the bound on the codes of 0.3.0, which upgraded regions keep. |
| `crates/publisher/src/draft/encode.rs` | A range of positions in a swollen cell, where one was required. |
| `crates/index/tests/search/{main,drift}.rs` | Two limits on the codes that are scanned [apply to tighter clusters](../stopping-by-proof.md), and one only after a reopen. |
