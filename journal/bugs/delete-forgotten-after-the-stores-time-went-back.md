# A tablet forgot its delete once a restore had set the store's time back

**Found by** the simulator's seed 402121.

**How it showed.** After a restore, a tablet deleted a shared capture, and the cloud confirmed that. Its downloads didn't get through for longer than its retention. At its next start it found the capture again. Release 0.3.0 kept such a delete.

**Cause.** An expired delete hides its record until the region has been in step a retention after the confirmation. Both moments are in the store's time, which the restore had set back. So the last sync before the restore counted as long after the delete.

**Fix.** When a reply gives an earlier time than that at which a region was last in step, that moment is lowered to it. The originals that wait for news of a rollback go by the same moment.

**Test.** `a_delete_holds_until_its_version_comes_though_a_restore_has_set_the_stores_time_back`.

**Cost.** None.
