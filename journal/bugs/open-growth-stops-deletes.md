# A region that has outgrown its tablet's disk stops its deletes

**Found by** an independent test of [the disk's budget](../one-budget-for-the-disk.md). Release 0.5.0 had it only once the disk was full, and refused captures by then.

**How it shows.** A region grows by a fifth, into the captures' room, and then loses a record. Each sync is refused with `RegionTooLarge`, and the tablet goes on returning that record.

**Cause.** A delete comes only with all that the region gained before it. Three things can't all hold: captures keep their room, a search answers from a whole version, and a delete arrives whatever was inserted before it.

| Option | Why not |
| --- | --- |
| A larger loan from the captures | It only moves the day, on which captures are then refused too. |
| The removals of later packs | It downloads every insert for nothing, and a large import has no pack. |
| The removals that a comparison finds | Each try costs up to 16 bytes a record, and digests can't tell a delete from an overwrite. |
| A list of the keys that later versions have deleted, which searches leave out | It was built in c65e2017, passed the script, and was removed again. |

That list took 500 lines and a new kind of download. Its tablet answered from a version less later deletes, which the cloud never had. If the office replaced one id by another in one change, the tablet had neither, and said that it was complete.
The simulator's check of whole versions had to be loosened for it. It also missed the office's delete of a capture that the tablet's version lacks. A wrong answer is worse than a wait that the status reports, so the wait stays.

**Test.** `tests/faults/tablet/growth_that_fits_stops_deletes.py`, which is expected to fail.
