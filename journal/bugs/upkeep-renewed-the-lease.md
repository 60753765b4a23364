# Upkeep's reads let a revoked caller's write past two lost slots

**Found by** reading. Release 0.4.0 has it too.

**How it showed.** A write is admitted, and its body is slow. Another node revokes its key, and the store loses that slot of the control log and the next. The write then commits.

**Cause.** A commit trusts any read of the control log from the last half second. Upkeep's reads counted, though they [list nothing](stale-reads-behind-two-lost-slots.md) and so take two lost slots for the end.

**Fix.** A read counts only if a request has asked for a listing in that half second, and the read began after that.

**Test.** `upkeep_lets_no_write_past_a_revocation_that_lies_in_two_lost_slots`.

**Cost.** A commit waits for one more read if the listing that admitted it is over half a second old by then. A node still lists that log at most twice a second.
