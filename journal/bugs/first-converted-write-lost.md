# A converted folder's first write lost to the back office's

**How it showed.** An independent test of the fixes to captures had a tablet of 0.2.0 delete, as its first write, a record that the back office had written. After the upgrade the record was back.

**Cause.** A converted write has its number as its time, and was lifted only over the device's own writes. The back office's has at least the time 1, or a restore's floor.

**Fix.** Such a write is also lifted over those. One that the cloud had confirmed and then lost is not, so it undoes no repeated delete.

**Tests.** `a_converted_write_passes_the_back_offices_only_if_it_was_never_confirmed`, and `tests/faults/upgrade/first_write_of_an_upgraded_tablet_loses.py`.

**Cost.** None.
