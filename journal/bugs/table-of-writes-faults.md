# Four faults of the table of writes

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| An export had promoted captures. | A promotion has its add's timestamp, so its receipt looked like a shared add's. | The receipt says which it is. | `an_export_leaves_out_a_capture_that_has_been_promoted` |
| A tablet that had moved kept each delete for good. | A delete waited for every write region to install it, in case an old bundle brought its record back. | The region that was left notes once that deletes were forgotten. After a return it shows none of the tablet's own records until it has synced. | `expired_deletes_leave_the_journal_of_a_tablet_that_has_moved` |
| A restart left an overruled add uncounted. | Only memory knew which adds had ended without being counted. | The journal marks the writes that have been counted, and one rule serves adds and deletes. | `an_overruled_add_counts_once_though_the_device_restarts_between_its_receipts` |
| The upgrade doubled a retried capture. | Each segment that returned was taken in by itself. | A retry that returns drops its first try, if that is unsent. | `retry_in_two_missing_segments_arrives_twice.py` |

An upload's reply can't name the writes that lost, as only the publisher compares timestamps.

A capture still arrives twice if one copy is sent while the other is missing. The old ledger has no hash of a missing add, so the device could only hold the first copy back for a file that may never return.
