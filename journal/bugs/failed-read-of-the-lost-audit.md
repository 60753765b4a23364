# A failed read hid a lost revocation

**Found by** an independent test of restores.

**How it showed.** The lost store lacked its last control slot, and one read of its audit failed. The restore exited 0, and the revoked tablet synced.

**Cause.** Any error from the audit counted as an empty audit. Mending dropped errors in the same way.

**Fix.** Only damage is passed over. A failed read fails the restore.

**Tests.** `a_failed_read_of_the_lost_audit_hides_no_lost_revocation`.

**Cost.** None.
