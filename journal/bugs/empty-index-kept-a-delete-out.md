# The first record of an empty region kept a delete off a nearly full disk

**How it showed.** In the simulator, in one seed of 30,000, and once before in a seed that was not kept. Every sync failed with a full disk, for a step of 259 bytes.

**Cause.** The disk was not quite full: the tablet's own delete had freed 18 KB. That was more than the margin, so the step was let in as an ordinary one, with no right to the reserve. But an index
takes a reserve of its own with its first record, 24 KB at least, and so the commit failed, at every try. An index that has records takes the free space after such a failure, and the next try then uses the reserves.

It takes a margin below the index's reserve, as the simulator's 16 KB is. The default is 512 KB, so by this reasoning only a step of over 250 KB could meet it there.

**Fix.** While the replica has no reserve, a step is an ordinary one only with 64 KB more to spare.

**What failed.** 32 staged forms, and later 48 more, all filled the disk to its last byte, and so all passed. A debugger's trace of the reserves' sizes in the failing seed showed the 18 KB.

**Test.** `a_delete_reaches_a_disk_with_room_for_a_regions_first_record_but_not_its_reserve`.

**Cost.** A tablet with an empty region refuses new records 64 KB sooner.
