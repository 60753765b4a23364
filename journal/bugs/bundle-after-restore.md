# A bundle that was made after a restore hid a tablet's own captures

**How it showed.** Ten promotions were lost in a restore. Their tablet dropped its index and took a new bundle, and found 0 of its 10 captures.

**Cause.** The cloud had a tablet read its receipts again only if they were ahead of its index. A bundle put the index ahead of them.

**Fix.** Receipts from before the last restore are read again unless the tablet still holds the very version that they came with.

**Test.** `a_tablet_that_takes_a_bundle_after_a_restore_reads_its_receipts_from_the_start`.

**Cost.** Such a tablet compares cells once. One that has already synced past the restore in this way is not mended.
