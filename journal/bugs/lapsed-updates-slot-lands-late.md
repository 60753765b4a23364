# A slot that a lapsed update had sent landed in the restored backup

**How it showed.** An update stalls while its write of a slot is on its way. The backup itself is restored, and then the write lands past the log's new end. That region answered with errors until the slot was removed.

**Cause.** A write can't be called back, and the store's only condition is that its name is free. The restore doesn't know which names the update had reached.

**Fix.** A restore refuses a backup whose last update is unfinished, or has failed with writes unanswered. It names the step that the manual has anyway: copy the last finished backup, and restore the copy. No late write reaches that.

| Also weighed | Why not |
| --- | --- |
| The update removes what it had sent once it finds its claim gone | A killed one can't, and nodes may have read the slot by then. |
| Readers pass over a slot that follows another parent | That is also how a lost slot shows. |
| The restore fills the names that may be in flight | Those are 256 in each log, and a floor may land late too. |
| A history's name in each slot's name | It is a new format. |

**Tests.** `a_write_of_an_update_that_has_lost_its_claim_adds_no_slot_past_the_restored_copys_end`. Five tests that restored such a backup where it was now restore a copy of it, and require the same content.

**Cost.** An operator who would have left the copy out has to make it.
