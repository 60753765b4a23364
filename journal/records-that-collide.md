# Records whose hashes collide

## The problem

Keys and digests have 64 bits and no secret, and the formats that carry them are frozen. That is ample against chance. But a tablet chooses its ids and payloads, and a birthday search takes under a minute.
xxh3 isn't meant to resist even a search for a given value, so a capture may also match a record of the back office. [The bug](bugs/colliding-hashes.md) says what followed.

## The options

| Option | Why not |
| --- | --- |
| Refuse a record that collides | A write is confirmed before it has a code, and so a digest. |
| Alter the code until its digest is unique | It needs an index of every digest that any tablet may still hold, deleted records' too. Sums of cells could collide all the same. |
| Fetch cells whole after a comparison has failed | It ends the stall. But a comparison that keeps a deleted record in place of its twin doesn't fail. |
| A strong hash of each changed cell, checked after the download | The tablet would hold 16 bytes for each record throughout, and download again after a mismatch. |
| **A strong hash of the records that a comparison keeps, checked before the download** | |

Digests and sketches still find the difference, as a guess. The tablet then asks for one hash of all that it means to keep in the cells whose version or sum differs. If that isn't its own, it halves the request
until it has the cells at fault, and fetches those whole. A cell's version is the cloud's own count, so no client can hide a change from it.

Packs need no proof. One that removes a key removes every record with that key, and inserts those that stay. That is valid for every release, so older tablets gain it too.

Older tablets ask for no proof. For them the publisher changes a code's fingerprint if a neighbour in its group has the same digest. That stops the pairs that share a vector, which are the easy ones to make.
It doesn't stop a record that matches a deleted one, or one in a distant cell. Only an upgrade of the tablet does.

## What is still open

- Receipts name an id by its device and its key. Two ids of one device with one key are [ordered apart](bugs/two-ids-shared-their-order.md), and a receipt's check keeps a write to one from [ending a held capture of the other](bugs/receipts-of-two-ids-with-one-key.md).
  Only that device, or the back office, can choose such a pair, and no other device's id is touched. A tablet refuses to add or delete one while it still has its capture of the other.
  Its own unsettled write to one also hides the region's record of the other, though [no other writer's](bugs/own-write-hid-another-writers-record.md).
- A cursor that has passed through a node of 0.3.0 [knows its hits by 64 bits](bugs/searches-took-equal-hashes-for-one.md).
