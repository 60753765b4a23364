# Open: a second whole restore brings back a record that a snapshot had overwritten

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

**How it shows.** A record is deleted. A snapshot from before that serves, takes an upsert of its id, and is restored with `--lost-store`. A second such restore loses the upsert, as it should, and the deleted record is back.
That breaks promise 3 with no loss accepted. A deleted held capture returns likewise, and can be promoted.

**Cause.** `remove` in `crates/cloud/src/node/restore/salvage/mod.rs` leaves out a lost delete whose id the restored store has written since. The log then lacks that delete for good, and only an upsert covers the record. A restore drops upserts.

It has a sibling. If the snapshot deletes a lost capture's id and then upserts it, the first restore repeats only the upsert behind the capture, and the second uncovers it.
`restores.py --steps 'snapshot 0; add s/1; sync s; serve 0; delete s/1; upsert s/1; restore 0; restore 0'` shows that.

**What was weighed.** Nothing was built. Salvage could log the delete, and repeat the upsert behind it in the same slot.

**Test,** expected to fail: `tests/faults/office/second_restore_forgets_a_delete_that_a_snapshot_overwrote.py`.
