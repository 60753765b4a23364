# One damaged slot failed every sync of a tablet with two folders

**How it showed.** An independent test of the new comparison of two folders, before its release. A bit flipped in an old slot of another tablet, and each sync then timed out.

**Cause.** A comparison indexes every kept slot, and a check that fails gets 503 so that the tablet tries again. No retry mends damage.

**Fix.** A check that meets damage gets no findings. A tablet takes that as it does from a node that knows no checks: it ends its sync, keeps what is unchecked, and asks again in the next. Passing over the slot was the first idea, but its conflicts would then have stayed unlisted after a repair.

**Cost.** Until the repair, such a tablet hears of no conflict, and each of its syncs makes one more request.

**Test.** `tests/faults/writes/old_damaged_slot_fails_every_sync_of_a_replacement.py`.
