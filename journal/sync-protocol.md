# How a device learns what became of its own writes, and what an epoch sends

## Problem

A capture lives in two places: the tablet's log and, later, the cloud. The local copy must stop
showing at exactly the version that takes it over or deletes it. Sooner, and it vanishes for a
while. Later, and a deleted capture is returned. The hard case: the upload's reply is lost, the back
office deletes the capture, and the tablet then takes a merged pack in which insert and delete have
cancelled. For a held capture there never was an insert.

## Options, worked through on paper

1. **The upload's reply gives the version that logged it.** This was the first guess. It fails on a
   lost reply: the retry can only give an upper bound, and a delete between the true version and
   that bound is then taken to be older than the capture.
2. **Marks and deleted capture ids in the packs.** Right, but every tablet of a region would pay for
   every other's. A region has about 133 tablets, which make 665,000 captures a day. A back office
   that deletes them after review would send each tablet 5 MB a day that concerns it by under 1%.
   A tablet too old for the packs would need a second mechanism.
3. **Marks at V in the poll's reply, plus a list of deleted keys.** It can't order a delete against
   a later add of the same key when both fall inside one step. Giving each delete the marks of its
   moment mends that, until bounding the marks makes old streams ambiguous again.
4. **A ledger for each device, in log order** (chosen). It has two kinds of line, and the device
   replays them. It serves packs, comparison, bundles, copied folders and rolled-back disks alike,
   because a reader needs only a cursor. The cost is one small request for a step that has receipts,
   and 9 bytes for each deleted capture, kept for good.

## One rule for order

Streams first had a predecessor, a "skip" write for damage, and a flag for "I hold nothing older".
All three became one field: a frame names the write that must be logged before it.

A refusal first moved the mark past the write. Then a lost reply, followed by a query for the marks,
would have made it look confirmed. Now only the device can step over a write.

## Deletes: 8 bytes

A 96-bit hash of the id needs no care about collisions, but with its cell's framing it is over the
16 bytes allowed. A 64-bit hash within one cell collides with odds of about 5 in 10^11 for a region
of 2M, and a wrong removal fails the manifest's digest and is mended by comparing. Sending each
changed cell's new hash would have added 8 bytes to most deletes, so the device works the table out
and checks one digest. `scattered_deletes_take_under_16_bytes_each` holds the worst case, one delete
to a cell.

## An epoch sends no centroids

The starting design sent the centroids (0.8 MB) and regrouped a device's leaves under them. But
leaves route quicker by their own centres' sign codes, and moves can be sent for less than the
centroids cost. So a device never sees a centroid. Cells remain the unit of sync, versioning and
repair, and an epoch rewrites one column. Listing moves in key order, not cell by cell, lets the
device stream them against its key table with no sort.

## Async code, not a state machine

The starting design had a sync state machine with no IO. A step is a line of dependent requests
(table, anchors, member lists, records, receipts), which reads far better as `async` code over a
`Source` trait. A paused tokio runtime gives the simulator the same control over time and order.

## A bundle's head

The head lets a device check offline that it may take the bundle's version.

| It lists | So that a device |
| --- | --- |
| the devices that have receipts up to that version, 8 bytes each | claims the version only if it has no writes, or the cloud had logged none of its writes. Its own disk can't vouch for that. |
| the version of the last restore | refuses the bundle if it has had an earlier version. The restore may have been a drill on a copy. |
| the start of each manifest's digest among the last 65,536 version numbers | refuses the bundle if its own manifest should be among them, and is not |

A bundle from before 0.2.0 lacks these lists. With one, a device that has any writes claims a version only after its next sync.
