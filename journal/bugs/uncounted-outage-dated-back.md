# An outage that the store didn't count dated a correction back

**Found by** [the promise checker](../../tests/faultcheck/README.md), in one of ten runs of lives. [The fix for a store that began under a fast calendar](store-began-under-a-fast-calendar.md) caused it, and release 0.3.0 gets it right.

**How it showed.** A replacement's correction lost to the capture that it corrected, and was counted as overruled. The store's time was far ahead, and had missed an outage between the correction and its sync that was longer than the time between the two writes.
The search for siblings found the same in a store that lags, if a slow node's vote makes its time the median.

**Cause.** Such a tablet dated an open by the store's time, less its own running time since. Its clock had counted the outage, and the store's had not.

**Fix.** A node whose calendar is off now says for how long its copy of the store's time has run without a start or a jump. Where neither calendar bears the store's time out, an open from before that passes the name's highest time, as all unsent writes do in 0.3.0.
So does an open that the tablet's own, later calendar puts above that time.

Passing it only from a folder that has never synced would have left the loss for a backup that is put back.

**Tests.** `tests/faults/tablet/uncounted_outage_dates_a_correction_back.py`, `a_correction_wins_though_a_store_that_is_ahead_has_missed_an_outage_since` and `a_correction_wins_though_a_slow_node_bears_out_a_store_that_lags` failed before.

**Cost.** One optional number in a survey's reply. In such a cloud [a lost tablet can win again](calendars-that-leave-no-trace.md#a-store-that-no-calendar-bears-out) if the node has restarted since it wrote, as it does in 0.3.0.
