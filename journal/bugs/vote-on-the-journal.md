# Four flipped bits undid a delete

**Found by** an independent test of the index and the disk.

**How it showed.** One bit flipped in each of the four copies of a delete's batch. The capture was searched again.

**Cause.** An open took a record only from a copy that had all of it.

**Fix.** If the files hold anything beside the intact records, the open votes on each byte, and tries both readings of up to eight ties. The record's checksum judges the result. Where most copies have lost the same byte in the same way, the delete is still lost, and reported.

**Test.** `a_record_that_each_copy_has_lost_in_another_place_is_put_together`, and `tests/faults/index/damaged_batch_in_both_journals_undoes_a_delete.py`.

**Cost.** An open after a torn or damaged batch reads all four copies.
