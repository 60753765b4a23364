# A damaged blob stopped its region

## The problem

A write is confirmed by the log alone. If publishing it read a damaged or missing blob, if only to merge runs, the region's reads and syncs failed from then on.

## Options

None of these was timed: they differ in what they can promise.

| Option | Verdict |
| --- | --- |
| Read what a write needs before confirming it | Uploads would wait for the publisher, and nobody can tell which runs a later merge reads. Patches and imports do check, as they wait for it anyway. |
| Store each blob twice | It doubles the largest part of the store, and does nothing for existing blobs. |
| Publish the log again from the last sound snapshot | Versions, serial numbers and receipts would be cut differently. A repeated receipt of format 1 ends a newer capture, and rollbacks need the old snapshots. |
| **Draft the one snapshot again, under the same names** | A draft has no randomness but its blobs' names, and no clock but its manifest's. The snapshot's checksums prove the result, so it can't give a wrong answer. |
| **Make one tree from another** | For what is too old to draft again. Codes follow from originals, and timestamps and receipts from each other. |

Lost originals are not made from codes, as an export would then give vectors that nobody wrote.

## One blob held both of a pair

A small publish wrote all its trees into one blob. Once that was too old to draft again, its loss took originals and codes together, and timestamps and receipts too.

| Option | Verdict |
| --- | --- |
| Go on with the records that can still be read | A lost run hides its deletes. Keeping the older entries revives records, and dropping them can empty a region for one small blob, on its tablets too. Putting the blob back would then mend nothing. |
| Tell from the log which entries still hold | It needs the log's retention to outlast an erasure's period, and a second copy of the rules for timestamps and rollbacks. |
| **Write each side of a pair into its own blob** | It takes one more request for each publish, beside the first, and five more bytes. The trees already stood in for each other. |

Lost digests are dropped, and the snapshot is marked as a restore marks it, since that already means "compare cells, and read your receipts again".
A loss that only a read meets needs a version too. The finder can't just publish one, as a writer with a warm cache would win each race. So it stores a note, which an empty version makes every publisher read.

## A patch whose original is lost

| Option | Verdict |
| --- | --- |
| Change the payload only beside the code | Putting the blob back would undo a confirmed patch in exports, and on tablets at the next encoding. |
| Write a new original without a vector | A backup could no longer mend the record. |
| Log the vector with each patch | Every patch would cost as much as an upsert, and a write that overtakes the check makes that vector stale. |
| **Keep the payload in a map of its own** | The map is empty, and not even named in the snapshot, until it is needed. |

## What failed

- Skipping every logged import with a lost part. A fault test showed a copy without its last snapshots serving a version that lacked a confirmed import. Skipping it only for a caller who still waited left the region stopped if that caller had gone.
  The log now notes that an import is published before it is confirmed, at the cost of one slot. An object beside the log would not do, since a copy that lacks the snapshots may lack that too.
- A missing blob of the newest version was answered as "no longer kept". A search replica then asked for the same step again, with no pause. It is now an error of damage.
- The first repair found its writer's first name by listing. That fails when two neighbouring blobs are missing, so a writer now counts its blobs from 0.
- It also read back its own flushed runs from the store. A draft that came out differently then blamed sound blobs, and the repair never ended. It now compares
  each blob with the stored one, and holds those that differ in memory until the whole snapshot is proved.

## A publish that hangs

A node on an overloaded machine once stopped publishing an import, in one run of over 8,000. The cause is not known. A time limit on a whole publish would
have to allow for the largest import, so the limit is on silence instead: a publish that nothing has woken for a minute is dropped. The limit doubles each time,
so that a slow step ends. Waiting for a turn is exempt, since starting again would only lose the place in the queue.
