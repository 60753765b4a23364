# A resend undid a snapshot's deletion of its region

**How it showed.** A review of [the repeats behind resends](../resends.md): a snapshot deleted a region before `--accept-loss`, and the captures that were sent again were records once more.

**Cause.** The deletion was stamped in ignorance of those captures, and the search for later admin writes passed over it.

**Fix.** It counts as a delete of each resent id. For a tablet of 0.2.0 it does so only if the write is known to be lost, as a deletion names no id.

**Test.** `a_resend_brings_back_no_capture_of_a_region_that_a_snapshot_has_deleted`.

**Cost.** The index of ids lists deletions, and is built again. As after any deletion, the late captures join the feed, and the region exists again.
