# A list failed for damage that had cost no record

**Found by** the simulator.

**How it showed.** After a bad sector among an index's leaves or filters, every list failed until upkeep had run, and again after a restart. On a disk that takes no repair, that was for good.

**Cause.** A list failed whenever its index knew of any damage.

**Fix.** After damage a list relies only on the records, and fails only if it can't read one.

**Test.** `a_list_does_not_fail_for_a_bad_sector_that_holds_no_record`.

**Cost.** Until the repair, each page reads all of that index's records.
