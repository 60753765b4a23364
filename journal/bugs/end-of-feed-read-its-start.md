# One old damaged slot stopped readers of new captures

**How it showed.** An independent test of the first fixes of 0.4.0: `captures --after` got 500, though its cursor was far past the damage.

**Cause.** Readers asked for the feed's end by skipping from its start.

**Fix.** They skip from their cursor.

**Test.** `tests/faults/clients/old_damaged_slot_*.py`.

**Cost.** None. The bug was never released.
