# Updating a backup in place

`backup` always made a full copy, 8 objects at a time and one region after another. So it could never keep up with the fleet.

## How the last backup stays usable

Only the last option was built.

| Option | Why not |
| --- | --- |
| A chain of increments | Erased records would stay until the next full copy, and every reader would have to merge the chain. |
| Stage the new objects, and then move them | A bucket can't move, so each is written twice, and the move can be interrupted too. |
| Copy in an order that leaves a sound store after each write | Each log would be written one slot at a time. No such order exists once the store has collected past the backup's end. |
| Note where each log ends, and hide what lies past that | |

The note has two numbers for each log, since nearly all that would confuse a reader is named after a slot. A node refuses such a copy and doesn't discard the update itself:
of two nodes that did, a slow one could delete the other's new slots.

## Damage

Mirroring the store's deletes would copy its losses too. So the backup's own floors, snapshots and fences decide what goes. The first version made an exception for the audit's notes,
and a test that loses each object in turn found it. Another test found that a refused update had left the other history's notes behind, so notes are now written last.

An update that takes in a damaged new slot would turn the only sound backup into a damaged one. So it reads back what it has added, and is discarded if that is damaged. A first run takes damage along,
since a restore begins by copying a backup that may be damaged.

Two checks are left to `verify`, for their cost. Reading each upload by its reference would take 30 million requests after a shift change, so an update checks the frames' own checksums, and doesn't notice a missing object of uploads.
It also reads only the blobs of each region's newest version.

## Times

Single runs on a busy shared machine, against `cellsync fleet bucket` with 20 ms for a read and 40 ms for any other call. The 300 regions had 100 or 200 records each.

| | Before | After |
| --- | ---: | ---: |
| `backup` | 397 s | 15 s |
| `verify` | 257 s | 10 s |
| `restore --lost-store`, with regions side by side | 481 s on 0.2.0, in another run | 59 s |
| The same, with 64 publishes at once in place of 4 | | 29.6 s |
| `restore --accept-loss` that first discards an interrupted update | | 44 s |
| An update with nothing new, of 72,668 objects | | 24 s |
| An update with about 70,000 new objects, on one core | | 53 s |
| The same on all cores | | 46 s |
| A first copy of 2M captures, which is 2.96 GB | | 7.2 s |

A day of the fleet has about 1.9 million slots of captures, up to 3.6 million objects for changes, and 300 GB. At the rates above, 3,100 objects and 410 MB a second, that is 30 and 12 minutes.
This is extrapolated. It leaves out reading the slots back as bulk, and listing 30 days of objects, which an update does three times. Listing only past each log's end would save most of that, but an update
would then no longer replace what the backup has lost.

## The steps of an update

1. It stores `unfinished-update`, which says where each log of the last finished backup ends. Readers ignore all that is newer.
2. It checks that the store continues each log, and copies the objects that the backup lacks. It replaces no slot, blob or upload.
3. It reads back the new slots and what is new in each region's newest version, and removes the marker. If it finds damage, it removes the new objects instead.
4. It deletes what the backup's own floors, snapshots and fences show to be erased. That the store lacks an object is not enough, as it may have lost it.
