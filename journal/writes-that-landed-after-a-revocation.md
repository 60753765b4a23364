# A write that was on its way to the store landed after its key's revocation

**How it showed.** A node's `PUT` of a slot was held up for 10 s. Meanwhile its key was revoked through another node, which answered 200. The change was then confirmed, in a new version.

**Cause.** A commit checks its callers and then creates its slot. No check can cover the time between, as the store has no write that is conditional on another object.

**Fix.** The slot itself is the condition. A commit reads the head before it checks, and half a second after a revocation no check passes. So the revocation waits that long, and then creates the next slot
of each log that the caller could write, with a `Pad`. A write in flight has then either landed before the answer, or loses its slot and is checked again. One attempt is enough, since any winner of the slot does as well.
It waits for no other node.

If a log can't be written, the revocation holds but answers 503. A repeat must then work, so revoking a name whose key is revoked already now succeeds, as it did by id. The old wait also skipped a repeated
replacement of a token, which could answer within the half second.

**Rejected.** Asking every node to finish its commits: a paused node would hold up the revocation, or be passed over and write later. Putting the control log's slot into each entry, for readers to judge: released nodes would read
the same log differently.

**What remains.** An acknowledgement of the feed overwrites one object, so nothing can overtake it. Its node now checks again afterwards, and puts the earlier cursor back. Until then it counts, and for good if the node dies just then.
A full fix makes it an entry of the log, which released nodes could not read. A retrain's epoch can also land late, since each slot of that log is an epoch and none can be a `Pad`. It changes no record. Nodes of earlier releases don't check at a commit, and their revocations overtake nothing.

**Tests.** In `crates/cloud/tests/node/keys/under_way.rs`: `a_write_that_is_on_its_way_to_the_store_does_not_land_after_the_revocation` and the three after it. The last is expected to fail.

**Cost.** A revocation reads the head of each such log and writes one slot, 64 logs at a time: all regions for a key, and usually one for a token. A busy region's writer may lose one race. The time was not measured.
