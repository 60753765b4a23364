# A capture that was sent late displaced a newer held one

**How it showed.** In the simulator, a tablet stopped searching a held capture when fewer than `keep_captures` newer ones were confirmed.
The model had been taught to allow most such cases, which was wider than the promise.

**Cause.** A capture that couldn't be read in its turn is logged again under a new number, and eviction goes by numbers.

**Fix.** The ledger lists the adds that may have been logged again, and they don't count towards `keep_captures`. Evicting by the first
number was dropped: a key that is used again looks the same, and would leave too early. The model's allowance is gone.

**Test.** `captures_that_are_sent_late_displace_no_newer_held_one`.

**Cost.** A tablet searches up to as many more held captures as it has sent late, until those leave in their turn.
