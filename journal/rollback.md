# Rolling a region back, and writes that change little

## The problem

An operator who imports the wrong file needs the region as it was, and 133 tablets on 200 kbps must not pay twelve
hours for it twice. Versions are published in groups, so the wanted one may never have had a snapshot. Tablets
go on writing meanwhile, and what they deleted must stay deleted.

## Options

All were worked through on paper, and only the last was built.

**Stage the difference as an import.** The node works out what differs, stages it, and logs parts and deletes. It needs
no new kind of publishing. But the difference is stale by the time it is logged: a tablet's delete in between would be
undone, and making the write conditional would starve it in a region that is written steadily.

**Point the new snapshot at the old trees.** It costs nothing to publish. But collection is safe only because a snapshot
refers to nothing but its parent's blobs and its own, and tablets' later writes would need replaying anyway.

**Log only the version, and let the publisher work it out.** Chosen. It starts from the last snapshot at or before that
version, and compares the two catalogs by serial number, which reads 20 bytes a record and no vector. It then replays
the log up to the version, and tablets' writes after it. A serial number must stand for one content, so a patch takes a new one.

## Codes come back too

My first plan wrote the old originals through the ordinary path. That encodes them again, against other anchors, so a
tablet that was offline through the mistake would still have downloaded the whole region. Copying the old codes and
their anchors makes its comparison find nothing to fetch. The price was a rule that no longer holds: an anchor's id may now
be dropped and come back, which merging packs has to cancel.

The random histories found one more thing. A rollback can insert a record and remove it again in one version, which
gave a cell a new version and no line in the pack.

The simulator found a rollback that was skipped, because its log had been collected, and yet was answered 200. The check afterwards
had read the log from the node's memory. It now asks the store for the floor.

## What it costs

Snapshots are kept for 8 days instead of 1. To keep erasure within 46 days, packs are kept for 23 instead of 30. Erasing
every 7 days instead of 14 would have done the same, for twice the rewriting.

## Patches without codes

A pack is named by its bytes, so old and new tablets can get different packs for one manifest. Storing both forms for each
version would need a new tree, and so a new format for a saving that a plain upsert should get too. Instead the stored pack
ends with the keys whose codes stayed the same. Release 0.1.0 ignores what follows a value. A merged pack leaves a code
out only if every insertion of that key in its span kept it.

## Imports that repeat themselves

Looking up each row's stored original reads a 64 KB block a row if the file is in another order: 128 GB for 2 million.
So both sides are read once, in their own order, and compared by 128-bit hashes. The dry run counts the same comparison.
