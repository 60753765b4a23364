# A tablet's delete can wait for a seat

**Found by** an independent test of [seats](../seats-and-appointments.md), which caused it.

**How it shows.** A tablet has an appointment in 60 s. After one 502, its next delete waits 71 s. A tablet that was opened 200 times with unsent captures needs no fault. One delete also took 73 s under real overload, for a cause that wasn't proved.

**Cause.** `Syncer::needs_seat` asks `Queue::next` whose turn it is, and that ranks by setbacks before it puts deletes first.

**Lead.** Leave the destinations that wait for a seat out of the queue.

**Test,** expected to fail: `tests/faults/cloud/delete_waits_for_a_seat_after_one_failure.py`.
