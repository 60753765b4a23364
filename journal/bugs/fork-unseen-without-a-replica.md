# A tablet with no replica missed that the store had gone back

**How it showed.** An independent tester started nodes on a backup before `restore` had run. A tablet whose `index/` had been removed synced once the backup's versions had passed its own number.
After the restore it returned a capture that the office had deleted, at every later version. A random run met it with no removal, on a tablet that was moved away and back.

**Cause.** The cloud could tell a fork only by the manifest that a tablet holds. With none, it believed `receipts_through`, a number of the lost history, so the receipts up to that number were never read.

**Fix.** The ledger already had the digest of the last manifest that came with receipts. A poll now ends with it, unless the tablet holds the version of its receipts. If this history hasn't published it, the answer
is `Forked`, and after the restore the tablet reads all its receipts again. An older bundle no longer replaces that digest, and a poll that finds the tablet in step fills it in for a ledger of an earlier release.

**Left.** A node of an earlier release ignores the field. A ledger of an earlier release has no digest until its first sync with this one.

**Test.** `a_tablet_without_a_replica_sees_that_the_cloud_has_gone_back`.

**Cost.** Such a tablet downloads nothing of that region until the operator has run `restore`. About 40 bytes in its polls, and none in an idle one.
