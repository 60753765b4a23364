# An update that had lost its claim overwrote a restored copy's slot

**How it showed.** A reader of the code suspected it, and a test confirmed it. An update stalled, its copy was restored and took writes, and the update's write of a slot then replaced the restored cloud's own.

**Cause.** The claim holds up a command's own task, but a backup copies in tasks of their own, which went on repeating their writes. And those writes replaced whatever had the name.

**Fix.** Each attempt waits for an overdue renewal. Slots and floors are only ever created, which also covers a write that is already on its way.
A restore's own tasks append to logs as any node does, and so replace no slot.

**Tests.** `a_write_of_an_update_that_has_lost_its_claim_replaces_no_slot_of_the_restored_copy`, `an_update_whose_claim_has_lapsed_repeats_no_write_that_timed_out`.

**Cost.** None. A write that is on its way can't be called back, so it could still [add a slot past a log's end](lapsed-updates-slot-lands-late.md). Only a copy of such a backup is restored now.
