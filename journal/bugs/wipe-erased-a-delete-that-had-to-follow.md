# A wipe kept a delete from following its tablet

**Found by** an independent test of tablets' writes.

**How it showed.** A tablet deleted a capture, was wiped, and got another first region. It found the back office's copy there.

**Cause.** A wipe forgot every confirmed delete.

**Fix.** A wipe still erases the delete's key, but keeps its hash for the rest of the week. That hides the record in the new region, whose id gives the key back, and the delete is then sent.

**Tests.** `a_delete_follows_a_wiped_tablet_to_its_new_region_for_a_week`.

**Cost.** A wiped tablet has 64-bit hashes of the ids that it deleted in its last week. The cloud's copy goes only once the tablet has downloaded it, which may be a sync later.
