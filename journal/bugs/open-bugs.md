# Open bugs

The README's known issues list them. Most have a file of their own here, whose name starts with `open-`. This page has what no test shows yet.

## With no test

- [Over TLS, overloaded nodes confirm too little](open-tls-at-twice-the-capacity.md).
- [A node behind a gap](running-node-behind-a-gap.md) still misses one of two slots, and its held polls miss any, for up to 15 minutes.
- [An update of a backup](update-refused-a-harmed-edition.md) is still refused after the loss of the newest epoch, or of two editions. [A slot that a lapsed update had sent](writes-after-a-lapsed-claim.md) may land past a log's end.
- [A write that a killed or long-paused node had sent](stuck-commit-in-a-closed-cloud.md) may land after a closed cloud's revocation, and [a paused node of 0.3.0](old-node-let-a-closed-clouds-key-in.md) may miss that revocation.
- [An export that meets a blob which can be made again](read-of-a-mendable-blob.md) breaks off once.
- [A bucket that answers 404 for sound blobs](hasty-repair-gave-up-sound-blobs.md) until the next repair has them given up, and rollbacks then get 410.
- [Python may still abort at its exit](python-aborted-at-exit-in-json.md) in code that the interpreter runs unasked.
- An `--ids` file still shifts if its heading looks like an id and its last id is missing. A right file can have the same bytes.

## Seen once or twice

- An upgraded tablet that hadn't synced hid a read-only region's copy of a record until its sync. A wiped and seeded one hid a newer copy while offline.
- After a wipe on a read-only disk, a restart showed everything again until the next sync.
- A tablet lost a region after a move away and back, and a kill, among nodes of two releases.
- Two restores within a second put versions 70 minutes ahead. After a following `--accept-loss`, tablets' syncs failed with "lost history".
- After `--accept-loss`, an unsent correction lost to a region's deletion. A tablet that had been upgraded from 0.3.0 had its shared resends held, and one with a fast calendar undid a later delete.
- After a restore that undid a promotion, nodes of 0.4.0 and 0.3.0 gave 410 to each other's new cursors.
- In one run of lives each, a folder that was put back refused an add for a record that it didn't show, and a put-back folder's old unsent add was gone after a later delete. Neither is traced, and the checker may be at fault.
- Beside a node of 0.3.0, copies of one refused patch still got both 404 and 409.
- A damaged slot of the lost store's audit changed the audit, though `restore` exited 0. A damaged note under `requests/` wasn't mended, so the restored store failed `verify`.

## Leads

- `500` passes `a 12,500 rating`, and `.7z` misses `a.7z`.
- In 155 random histories of restores, 174 of 13,950 keys differed from a tester's model, in 0.3.0 too. Four histories with wrong calendars differed where 0.3.0 didn't.
- A fast calendar's logged time shifts a whole later open, so a lost tablet's writes may pass its replacement's.
- A filter on a unique string took five times as long once every search checked what it reads.
- A node of 0.3.0 drops `Move.slot`, so a later move may inherit an earlier one's time.
- Recall falls at the edges of float32: under l2 near 1e-24, for a saturated softmax, and for huge dimensions under dot.
- `BREAKER-7613` gets no bonus as a rare code for `BREAKER 7613`.
- Two need real Windows, so nobody has tried them. Its check of a certificate may block syncing for 10 s while it fetches revocations. And an export to a network share may report a failure though its file is whole, as a share can't flush a folder.

## Tests that have become weaker

Two limits on the codes that are scanned, in `crates/index/tests/search/{main,drift}.rs`, [apply to tighter clusters](../stopping-by-proof.md) than they did. They count work, which the new stop rule can't keep so low. Recall is still asserted on the old data.

[Two rules of the promise checker](../promise-check-after-0-3-0.md) are wider than they need be. The simulator's workload accepts a `Conflict` that 0.3.0's didn't, while a tablet's region has no version.
Its races excuse a `Conflict` by an add that is known to be deleted, and nothing fails if its store never switches format. [The simulator's note](../simulator.md) lists its other allowances.
