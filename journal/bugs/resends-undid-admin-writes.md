# A resend undid what a restored cloud had confirmed

**Found by** an independent test of the back office.

**How it showed.** After `--accept-loss`, a resent capture undid a repeated patch and a snapshot's own writes, and one of 0.2.0 undid a delete too. A held capture was shared if the backup's region shared. A delete couldn't be repeated in a region that began after the backup.

**Cause.** The floor of the times guards only writes that have timestamps of their own. And only an upsert made a region.

**Fix.** [The admin write is logged again behind the resend](../resends.md), and the tablet says which adds were held. After such a restore, a delete makes a tablet's region that the store has never had.

**Tests.** `crates/field/tests/field/writes/resends.rs`, and `a_resend_undoes_no_admin_write_and_a_later_capture_does`.

**Cost.** A resend searches the index of ids, once the back office has written since the loss. That index now has patches, and so is built again after the upgrade. The audit lists each repeat as a restore's.
