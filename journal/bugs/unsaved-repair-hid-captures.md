# Sound captures stayed out of searches while a repair couldn't be written

**Found by** an independent test of the index and the disk.

**How it showed.** A sector of the captures' index went bad on a disk that refused writes. Its captures were missing for good, though the log had them.

**Cause.** Captures were read from the log only once a committed repair had dropped them from the index.

**Fix.** If upkeep of that index fails while it is damaged, the same repair is made on the heap, and saved later. A replica doesn't do this, since a restart could then cost it records that it can't get back offline.

**Test.** `captures_are_searched_though_the_repair_of_their_index_cannot_be_written`, and `tests/faults/index/damaged_index_on_an_unwritable_disk_hides_sound_captures.py`.

**Cost.** The repaired blobs take heap until the disk takes them.
