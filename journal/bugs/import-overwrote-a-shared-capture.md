# An import replaced a shared capture, though it was not to overwrite

**How it showed.** An independent tester of the core imported a file with the id `t/k`. While the import was checked, tablet `t` shared a capture under that key, and the cloud confirmed it. The import then replaced it, and exited 0.

**Cause.** An import was checked again only if the back office had upserted anything since its check. A shared upload takes an id too.

**Fix.** The import keeps its ids, and looks for them in the slots that have come since. It does that once before it queues, and again in its commit, which holds only if it wins the very next slot. A match gets the usual 409.

Checking the whole import again after any shared upload would have been one line. But uploads can't be held back as the back office's writes are, so no import would get into a busy region.

**Tests.** `an_import_overwrites_no_capture_that_is_shared_after_its_check`, and `steady_uploads_keep_no_import_out`.

**Cost.** Such an import holds 16 bytes for each record until it is logged, and reads the slots that come meanwhile. That is not timed. An import that a node of an earlier release takes is checked as before.
