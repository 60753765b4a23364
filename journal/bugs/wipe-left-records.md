# A wipe left a forgotten region's records, or never ended

**How it showed.** If `captures/` came from a backup that lacked a region, that region's index survived a wipe. And a tablet that had been moved while its disk was full never said `wiped`.

**Cause.** A wipe went by the logs, and not by the folder of indexes. The new region's folders were waiting for room, and removing the last of them made the disk forget that their parent was waiting too.

**Fix.** A wipe removes every index that belongs to no region of the folder's. The parent of a postponed folder stays postponed. A ledger that has no room no longer keeps the replica from being removed, which makes that room.

**Test.** `a_wipe_erases_the_records_of_a_region_that_a_restored_folder_has_forgotten`, `a_wipe_frees_the_room_that_its_ledger_needs` and `a_wipe_ends_on_a_full_disk_with_no_reserve_whatever_the_ledger_has_to_note`.

**Cost.** None.
