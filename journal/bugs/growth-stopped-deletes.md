# A region's growth stopped its deletes

**Found by** an independent test of [the disk's budget](../one-budget-for-the-disk.md). Release 0.5.0 had it only once the disk was full.

**How it showed.** A region grew by a fifth, into the captures' room, and then lost a record. Each sync was refused, and the tablet went on returning that record.

**Cause.** A delete came only with all that the region had gained before it.

**Fix.** A sync that finds no room asks the cloud which keys have been deleted since the tablet's version. Searches leave those out, as they do the tablet's own deletes. The tablet names no later version, and the sync still fails.

| Option | Why not, or why |
| --- | --- |
| A larger loan from the captures | It only moves the day. |
| The removals of later packs | It downloads every insert for nothing, and a large import has no pack. |
| The removals that a comparison finds | Each try costs up to 16 bytes a record, and digests can't tell a delete from an overwrite. |
| Removing the records from the index | No later pack or hash would fit, and a step to a version in between would bring them back. |
| **A list of keys, and a file of them beside the index** | The replica stays exactly its version. The cloud reads only the runs of the catalog that the two versions don't share. |

**Cost.** One more request in each such sync, and one more kind of download, which a node of 0.5.0 refuses. Such a tablet answers from its version less later deletes, which is no version that the cloud ever had.
A tablet whose version is over eight days old once fetches 8 bytes for each record. The deleted records keep their room until a version fits.

**What stays.** If the office deletes a capture of the tablet's own that its version lacks, the tablet finds it until it has room. Only a receipt can tell that from a capture that is held or was made again, and receipts come with their version:
`the_office_deletes_a_capture_that_a_tablet_has_made_since_it_ran_out_of_room` is expected to fail.

**Tests.** `tests/faults/tablet/growth_that_fits_stops_deletes.py` and `crates/field/tests/field/files/small_disks/later_deletes.rs`.
