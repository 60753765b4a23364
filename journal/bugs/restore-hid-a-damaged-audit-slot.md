# A restore said nothing of a damaged slot of the lost audit

**Found by** an independent test of operations, which saw it once. A developer's test damaged each slot in turn.

**How it showed.** The restored audit lacked an acknowledgement, and `restore` reported nothing.

**Cause.** The restore reads past such a slot, and takes most of its entries from the other logs. But only the audit has the writes that take no slot.

**Fix.** Those entries have no other copy, so the restore now names the slot among its faults. It doesn't stop, as `--accept-loss` would waive much more than that.

**Test.** `a_restore_names_a_damaged_slot_of_the_lost_audit_and_lists_all_that_it_can_read`.

**Cost.** None.
