# A snapshot's old decisions beat later writes

**Found by** a review of the design, and an independent test of restores.

**How it showed.** An older backup was restored with `--accept-loss`, and the cloud went on. A newer snapshot then turned up, and was restored where it was, with `--lost-store`.
Its old setting made a region share again, its deletion of a region took a later capture, and its delete, which a fast calendar had dated, ended one. Each restore exited with 0.

**Cause.** What only a snapshot has counts as later than the lost store, since the snapshot may have served. [Only dates](newer-snapshot-undoes-later-captures.md) tell otherwise, and only for writes to ids.

**Fix.** If the lost store has been restored with a loss since the two parted, the restore stops wherever a setting, an assignment, a token, a deletion of a region or a write with a plainly wrong date would override that store's.
The operator knows whether the snapshot has served. If not, a copy by `backup` counts as older and needs no dates. If so, `--accept-loss` goes on.

**Wrong guess.** A refusal was thought to leave the cloud closed until the wrong date had passed. That overlooked the copy.

**What is left.** A date is plainly wrong if it is in the future, or before the slot at which the stores parted. Once a fast date has passed, the snapshot is the same as one that served at that time under a right calendar, whose delete must win. The restore names the id, and a copy still avoids it.

**Tests.** `crates/cloud/tests/node/restore/old_decisions.rs`, the two scripts `tests/faults/repairs/snapshots_old_*.py`, and `tests/faults/office/fast_dated_snapshots_delete_ends_a_later_capture.py`, which now follows the refusal.

**Cost.** Such a restore reads the two stores' own slots once more. One of a snapshot that has really served may need `--accept-loss`.
