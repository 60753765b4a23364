# A tablet's own delete waited for a seat

**Found by** an independent test of [seats](../seats-and-appointments.md), which caused it.

**How it showed.** A tablet with unsent captures had an appointment in 60 s, and its next delete waited until then.

| When | Cause | Fix |
| --- | --- | --- |
| After one 502 | `Queue::next` ranked by setbacks before it put deletes first. | Adds with no seat never go ahead of a delete. |
| After a delete was told to wait a second | It took on the appointment's whole wait. | The two waits are kept apart. |
| After 50 opens, on a slow link | Deletes go first only once every stream is announced. | A tablet with no seat announces all that a request may hold. |
| After over 128 opens, and one failure | The same, as an upload announces 128 streams at most. | With no seat, deletes go first however many streams are left to announce. |
| After as many opens, at the first sync | The deletes had the turn until the writes were made final, and then the adds took it. Their refusal counted as the deletes'. | Another destination gets a turn of its own. |

**A wrong guess.** We thought that the fourth needed nodes to log uploads that only announce, as a delete may never pass an add that the cloud hasn't heard of. But it always could: one refusal of the adds is a setback, which gave the deletes their turn, in 0.4.0 too.
And the announcements now matter less. Every open's [date is recorded](two-copies-date-one-open.md) before its writes are sent, so no copy of the folder moves those adds. The region awaits the oldest 128 streams, and their uploads announce the rest.

**Tests.** `neither_a_failure_nor_a_hundred_earlier_opens_make_a_delete_wait_for_a_seat`, `two_hundred_earlier_opens_make_no_delete_wait_for_a_seat` and `tests/faults/cloud/delete_waits_for_a_seat_after_one_failure.py`.
`a_delete_that_goes_ahead_of_unannounced_adds_changes_the_order_of_no_write` has the fifth case, with a backup whose calendar is wrong and an admin delete.

**Cost.** None that one refusal didn't have. Unsent writes from before 0.4.0 have no recorded date, and a region that only the later streams add to awaits nothing. Those still depend on announcements, which this doesn't mend.
