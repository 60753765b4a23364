# A snapshot's delete that a fast calendar has dated ends a later capture

**How it shows.** A node with a fast calendar logs a delete, and a snapshot is taken. An older backup is restored with `--accept-loss`, and the tablet captures that key again. The snapshot is then restored with `--lost-store`, and its delete ends the capture, which stays in the feed.

**Cause.** [Only its date](newer-snapshot-undoes-later-captures.md) says whether a snapshot's write came before the other store's lossy restore, or was made on the snapshot afterwards.

**Whether the information is gone.** It is, once the delete's date has passed. The snapshot is then the same as one that served at that time under a right calendar, whose delete must win. The two stores share no other clock.
While the date is still in the future it is plainly wrong, but that doesn't say on which side the delete belongs. Salvage is frozen, so no rule was added.

**Why it is not refused.** A refusal could last only until that date, and the same restore would then do the same. The cloud would stay closed meanwhile, perhaps for years.

**It is reported.** The restore prints "kept as the snapshot had it: the writes to these ids of r: t/x", for up to 100 ids in each region. The capture is still in the feed, so the operator can upsert it again.

**Test,** expected to fail: `tests/faults/office/fast_dated_snapshots_delete_ends_a_later_capture.py`.
