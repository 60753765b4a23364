# A second whole restore brought back a record that a snapshot had overwritten

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

**How it shows.** A record is deleted. A snapshot from before that serves, takes an upsert of its id, and is restored with `--lost-store`. A second such restore loses the upsert, as it should, and the deleted record is back.
That breaks promise 3 with no loss accepted. A deleted held capture returns likewise, and can be promoted.

**Cause.** Salvage left out a lost delete whose id the restored store had written since. The log then lacked that delete for good, and only an upsert covered the record. A restore drops upserts.

It has a sibling. If the snapshot deletes a lost capture's id and then upserts it, the first restore repeats only the upsert behind the capture, and the second uncovers it.
`restores.py --steps 'snapshot 0; add s/1; sync s; serve 0; delete s/1; upsert s/1; restore 0; restore 0'` shows that.

**Fix.** A lost delete no longer yields to a snapshot's upsert or import. It is logged, and the step that repeats undone writes puts the upsert behind it. That step also repeats the snapshot's own delete ahead of its upsert.
A promotion of a capture with a device's time is left to that time, as the capture is.

**Tests.** `tests/faults/office/second_restore_forgets_a_delete_that_a_snapshot_overwrote.py` failed before. The steps above and the model's seed 163 now pass.

**Cost.** One more copy of each such upsert in the log. The record is missing until its repeat, which nobody sees, as a snapshot is closed during its restore.
A store that has been restored since the lost one was stays open, so there a lost delete still yields, and a further restore can forget it.
