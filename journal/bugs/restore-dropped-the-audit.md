# A restore dropped entries of the audit

**How it showed.** Two independent tests: after a restore nothing said who had changed a region's mode. If a snapshot had taken a write, the lost revocations and deletes were missing too. Losing all of `audit/` passed `verify`.

**Cause.** The audit was made again from the grafted slots. Some writes have no slot, and salvaged ones lose their authors.

**Fix.** The restore works out what each store's audit has or would have since they parted, and appends what only the lost one has. A second run finds no difference. `verify` reports an empty audit in a cloud that has served.

**Test.** `a_restored_audit_lists_all_that_either_store_did` and `verify_reports_an_audit_that_is_gone`.

**Cost.** A restore holds the entries since the backup in memory. The audit also lists the upserts that the restore has undone.
