# A tablet that was upgraded on a full disk took no deletes

**Found by** an independent test of upgrades.

**How it showed.** A tablet of 0.2.0 with 100,000 captures was upgraded on a full disk. Every delete and every sync failed.

**Cause.** Both need the journal, whose first four copies take about 120 bytes a capture. That is more than the reserve. A folder that has lost its journal had the same fault.

**Fix.** If that journal would take over half of the reserve, the open gives up the index of captures first. It keeps an index that has a capture which the log doesn't give, or whose room wouldn't be enough. Writing fewer copies would have left deletes open to one bad sector.

**Test.** `a_first_journal_that_is_larger_than_the_reserve_gets_the_room_of_the_captures_index`, and `tests/faults/upgrade/upgrade_on_a_full_disk_stops_deletes.py`.

**Cost.** Until the disk has room for the index again, each search reads the captures that it lacks from the log.
