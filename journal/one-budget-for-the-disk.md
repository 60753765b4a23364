# One budget for a tablet's disk

## The problem

Independent tests found seven ways in which plain use filled a tablet's disk, so that captures were refused or deletes stopped for good: see [the bug](bugs/every-writer-had-its-own-check-for-room.md).
Syncs, first downloads, bundles, upkeep and files each had a check of their own, or none. None counted inodes, and none knew that the cache of files could be given up.

## The design

`crates/device/src/disk/budget.rs` ranks the claims, and [the manual](../docs/device-format.md#who-gets-the-disk) has the table. The index and the replica know nothing of captures. They are told a number of bytes, and keep to it.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Half of which space | Of what would be free without all replicas and files | Half for each claimant, as before. Three regions and the files would leave captures a sixteenth. |
| A delete behind growth | A region with a version may borrow an eighth of the captures' room. The replica's note keeps the size at which it began to borrow. | Lending the room to any step that removes a record. A region with one delete in each step would fill the disk as before. A loan counted in memory would be granted again at each start. Lending only to steps with deletes saves nothing, since the inserts before a delete must be taken with it. |
| A step's size | Twice its bytes if that plainly fits. Otherwise a sample is put in an index in memory. | The table's mean record size. Payloads take from a twentieth to twice their bytes on the disk, so it would refuse regions that fit and admit others that don't. The ratio of the records that the tablet has says nothing of new payloads. |
| A pack that may not fit | A comparison with the newest version | Judging the pack when it has arrived, which is too late. Also, the cloud's packs lead through every version, so an import that was deleted again would block the way for good. |
| A change that doesn't fit beside the old index | It is refused, and the tablet keeps its version. | Giving the version up, which was built first: see below. Keeping it through several commits, as searches would name a version that they don't cover. |
| A refused step | Thrown away, and remembered by its table, so that a like one costs only that table | Keeping it pending, which missed later versions that fit. Planning it anew at each try costs up to 16 bytes a record. |
| Room for captures that haven't been made | Unsent files reckon with payloads of 2 KiB until there are 100 captures to measure. | The same for regions. A new tablet would need 270 MB beside its first download. |

## Wrong guesses

- A change that didn't fit beside the old index first had the replica give up its version, remove the old records, and commit as it went. The promise of one whole version got an exception for it, which should have been the warning. An independent test cut the link after the first commit, and the tablet had 0 of 10,000 records to search. Captures could then take the room that the rest needed, for good. The mechanism and the exception are gone. The scripts are `cut_change_in_parts_leaves_nothing_to_search.py` and `change_in_parts_never_ends_after_captures.py`.
- A sample of a few hundred records was first taken at its word. An index compresses only full stripes of 1,024, so repetitive payloads were refused though they fitted. The sample's payloads are now compressed apart.
- The sample was first dropped once it was measured, and fetched again after each restart. With short lives the download then gained no ground. It now stays staged, and its result is saved with the first commit.
- Removing a download's files doesn't free them while the download maps them. So the budget can drop the download itself.

## What stays

- A tablet whose region has outgrown its loan gets no later delete until there is room. It says so in every sync and in the fleet's status.
- A refusal is remembered only while the device is open. An app that starts for each sync pays for the plan each time.
- Nothing can foresee captures that become much larger after photos have taken their share.
