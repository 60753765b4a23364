# A bundle gave a version to a tablet that had forgotten its uploads

**How it showed.** A folder from a backup, or one whose disk had refused every write during its first upload, was seeded from a bundle.
It named the bundle's version, and returned a capture that this version had deleted.

**Cause.** The tablet went by its own ledger to tell whether any write had been sent. A held or deleted capture is not in a bundle, so nothing showed otherwise.

**Fix.** The bundle's head lists the devices that have receipts up to its version. A tablet with writes claims the version only if it isn't listed.
Listing streams would be more exact for a re-imaged tablet, but grows with every open. Giving no version to any tablet with writes would have been
simpler, and would leave every tablet that captured before its seeding incomplete until it syncs.

**Test.** `a_disk_that_has_forgotten_its_uploads_names_no_version_that_deleted_one` in the field tests. An older test asserted the wrong answer:
it copied a tablet, had the copy upload, and expected the original to name the version that had deleted the capture. It now expects that only of an earlier bundle.

**Cost.** 8 bytes for each device in a bundle, and a scan of the receipts to make one. With a bundle of an earlier release, a tablet that has writes
names no version until it has synced, and skips the bundle if it already has the region.
