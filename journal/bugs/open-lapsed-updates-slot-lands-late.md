# A slot that a lapsed update had sent lands in the restored backup

**How it shows.** An update stalls while its write of a slot is on its way. The backup itself is restored, and then the write lands past the log's new end. That region answers with errors, and `verify` names it, until the slot is removed.
The manual's steps restore a copy of the backup, which no such write reaches.

**Cause.** A write can't be called back, and the store's only condition is that its name is free. The restore doesn't know which names the update had reached.

**What was considered.** [Creating slots and never replacing them](writes-after-a-lapsed-claim.md) protects those that the restored store has. An update that finds its claim gone could remove what it had sent, but a killed one can't,
and by then nodes may have read the slot. Readers can't pass over a slot that follows another parent, since that is also how a lost slot shows. Fencing needs a history's name in each slot's name, which is a new format.

**Test.** `a_write_of_an_update_that_has_lost_its_claim_adds_no_slot_past_the_restored_copys_end` is expected to fail.
