# An import of ids with slashes took three times the memory

**How it showed.** Ten million ids such as `doc1/0` took 3.1 GB, against 1.1 GB without the slash.

**Cause.** The text before a slash might name a device, so each got an entry for its receipts. Those of unknown devices were dropped only
when the snapshot was finished.

**Fix.** An import first looks up which devices have logged writes in the region, and keeps receipts for those alone.

**Test.** `an_import_keeps_receipts_only_for_ids_that_begin_with_a_device`.

**Cost.** An import reads the region's receipts once.
