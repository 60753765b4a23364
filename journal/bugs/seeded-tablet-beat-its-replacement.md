# A seeded tablet beat its replacement

**Found by** the author of [an earlier fix](dates-that-reversed-writes.md), as its cost.

**How it showed.** With right calendars, a seeded tablet deleted a capture, never synced, and was rebooted. Its delete ended its replacement's later capture.

**Cause.** A bundle had no times. To beat the records that it had shown, the folder put its deletes above all that the cloud had.

**Fix.** A bundle's head ends with the highest time in each tablet's receipts. Seeding makes that known, and begins a new span, so that the open's earlier writes stay where they were.

**Tests.** `a_seeded_tablets_deletes_beat_what_it_saw_and_lose_to_its_replacement` and `a_bundle_does_not_raise_the_writes_that_came_before_it`.

**Cost.** About 18 bytes of a bundle for each tablet, and a scan of the region's receipts for each bundle. A bundle that 0.3.0 has made still gets the old rule.
