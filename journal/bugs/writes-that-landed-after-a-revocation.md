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

**Acknowledgements and retrains.** The second reader of that fix found both still landing late. An acknowledgement overwrote one object, which nothing can overtake. Checking again afterwards and putting the
earlier cursor back left it counting for a moment, and for good if the node died. It is now a field at the end of a log entry, which released nodes ignore, and the object is a copy for them that is written after the commit.

Each slot of the log of epochs is an epoch, so none can be a `Pad`. A key's epoch is now first stored as a proposal, named by the key and the slot. The revocation creates that object empty, which refuses the epoch,
or finds the proposal and appends it before it returns. Marking a late epoch as void was rejected: released nodes would follow it, and every reader of the newest epoch would need the rule.

**What remains.** Regions move to an epoch that was stored before the revocation returned, as they publish any write that was logged by then. Nodes of earlier releases don't check at a commit, and their revocations overtake nothing.

**Tests.** In `crates/cloud/tests/node/keys/under_way.rs`: `a_write_that_is_on_its_way_to_the_store_does_not_land_after_the_revocation` and the three after it.

**Cost.** A revocation reads the head of each such log and writes one slot, 64 logs at a time: all regions for a key, and usually one for a token. A busy region's writer may lose one race. The time was not measured.
An acknowledgement writes one slot more, and an epoch that a key asks for is stored twice until the next collection.
