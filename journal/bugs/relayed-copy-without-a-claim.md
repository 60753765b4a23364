# A relayed copy that found no claim ran again

**How it showed.** A write was relayed to a paused node, and then done by the node that had relayed it. Its record was deleted. When the paused node woke, the record came back in two cases:
the relay was of commit c35b7ec and many writes had come between, or the pause had lasted 20 days.

**Cause.** An old node stores no claim. It names the slot at which the request arrived, and new nodes had stopped reading that, so a mixed cloud was weaker than an old one. In the second case the claim had expired.

**Fix.** A new node searches from the slot that an old one names. New nodes date what they relay by the store's time, and a copy that is over seven days old gets 503. Naming the slot again would cost each relay a read of the log.

**Tests.** `a_copy_that_an_earlier_release_relayed_is_looked_for_from_the_slot_that_it_names` and `a_relayed_copy_that_has_outlasted_its_claim_is_refused`. Both failed before.

**Cost.** One header on a relayed write.
