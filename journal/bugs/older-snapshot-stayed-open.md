# A snapshot from before the last restore was never closed

**How it showed.** An independent test of the back office: nodes with empty caches started on such a snapshot. It confirmed writes and served a revoked tablet, though a tablet with a later witness had connected.

**Cause.** Each history signed with a secret of its own, so the snapshot could not check a later witness, and dropped it.

**Fix.** A restore keeps the secret, and a drill makes a new one. A witness names its history under the signature, and one of a later history closes the cloud. A signed word of succession was planned, but tablets of 0.3.0 would not have carried it.

**Test.** `a_witness_closes_a_snapshot_from_before_any_number_of_restores`. An older test required the lost store to go on serving a tablet of its successor. That store has the same bytes as such a snapshot, so the test now asks that of a drill.

**Cost.** A rehearsal without `--drill` is a real restore: a tablet that syncs with it and then with the live cloud closes that. A restore by 0.3.0 changes the secret, so snapshots from before one still go unnoticed.
