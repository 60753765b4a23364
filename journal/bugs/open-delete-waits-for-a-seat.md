# After over 128 opens with unsent captures, a tablet's delete can wait for a seat

**Found by** an independent test of [seats](../seats-and-appointments.md), which caused it.

**How it shows.** A tablet was opened 200 times with captures that it couldn't send, and has an appointment in 60 s. Its next delete waits until it gets a seat.

**Cause.** A delete may be logged only once the cloud has heard of every add that it follows. One upload announces 128 streams at most, and announcements are logged only with writes.

**Lead.** Let a node log an upload that only announces. A node of 0.4.0 would ignore it.

**Test,** expected to fail: `two_hundred_earlier_opens_make_no_delete_wait_for_a_seat`.

## What is fixed

After one 502, a delete waited 71 s, because `Queue::next` ranked by setbacks before it put deletes first. A delete that was told to wait a second also took on the appointment's whole wait, and a slow link announced only 50 streams at a time.
Now adds with no seat never go ahead of a delete, the two waits are kept apart, and a tablet with no seat announces all that a request may hold.
The tests are `neither_a_failure_nor_a_hundred_earlier_opens_make_a_delete_wait_for_a_seat` and `tests/faults/cloud/delete_waits_for_a_seat_after_one_failure.py`.
