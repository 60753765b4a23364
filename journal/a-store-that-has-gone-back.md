# A snapshot that was put back passed for the live store

## How it showed

- Under a running node, the log rewound in silence. The next delete was confirmed under a version that was already used, and the publisher took its snapshot in memory for that version. Cloud and tablet went on returning the record.
- After a restart, a tablet that was ahead was told that it had forked, and nothing else happened. A tablet that had been revoked in the lost time downloaded everything.

A snapshot is a store that was once right, so nothing in it shows the fault. Only someone who saw a later slot can.

## Options

| Whose word counts | Outcome |
| --- | --- |
| Nodes' memory and caches alone | After a disaster both are empty, and that is when snapshots are put back. |
| Any tablet that holds an unknown version | One faulty or stolen tablet could stop the fleet. A version also shows no lost revocation. |
| **Both, with tablets echoing a signed witness** | Chosen. A witness names the control log's end too, and counts even with a token that the snapshot doesn't know. |

| Where the verdict is kept | Outcome |
| --- | --- |
| A slot of the control log | Every request reads it for free. But it takes the place of the very slot that is lost, and may land amid a copy that is still running. It also keeps a restore from continuing that log. |
| **An object beside the log, with the evidence in it** | Chosen. It costs one more `GET` beside the control log's three, at most twice a second. Each node judges the evidence anew, so no flag has to be cleared: a new history or the returned slot opens the cloud. |

A node's own sighting carries the history in which the node last found that slot. Labelling it when the loss is found would be wrong: if a restored copy replaces the store, the control log may be read first, and a region's loss would pass for one of the new history.

A store's first history follows from its identity. With a random name, a snapshot from before the switch to format 4 would get another, and no witness would count.

When any log rewinds, `Log::seen` returns nothing for all of them until each is read again. That ends the publisher's trust in a number, with no case of its own.

## What no design can know

- A lost last slot that no node's memory or cache and no tablet still has seen leaves the same bytes everywhere as a write that was never made.
- Before any witness arrives, a snapshot on new machines is the same bytes as the store at that time.

A tablet of 0.2.0 can't sign anything. It is told that it has forked, and the status shows it.

A snapshot from before the last restore is of another history, and so closes nothing. Its secret is gone with the later store, and a drill's copy must not close the live cloud.

## Tests

`gone_back` in `cellsync-cloud`. `a_node_notices_that_the_store_was_put_back_under_it` asserted the silent rewind, and now asserts the refusal.

## An attempt to refute those limits

**The snapshot before any witness holds.** With empty caches, the nodes have only bytes that were once the live store's. Only a record outside the store could tell, and that is what a witness is. A tablet of 0.2.0 that is ahead knows as much,
but can't be told from one that lies.

**The last slot holds for one commit a write.** A second object, stored before the confirmation, would show the loss of either. It would add a round trip to every write, and still miss the loss of both. The window is narrow: a reply to an upload carries a
witness, so it mostly takes a write of the back office and the loss of its node's cache.

**The snapshot from before the last restore did not hold, and was [a bug](bugs/older-snapshot-stayed-open.md).** No witness ever closes it, so it serves tablets that were revoked since, and records that were deleted. The information is there. A node that has run in the later history
knows that it replaced the snapshot's. A restore also has the old secret in hand, and could sign word of the succession for tablets to carry. A drill would sign none.
