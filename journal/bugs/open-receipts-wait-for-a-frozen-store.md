# Receipts wait for a store that only reads

**How it shows.** A tablet writes before the first sync of an open, while the store refuses writes. If the next step has a write to one of the tablet's own ids, the tablet doesn't take it until the store is back.

**Cause.** Such a step brings receipts, which are compared with the times of the tablet's writes. Those are not final until the cloud has recorded the open's date.

**Options.** A tablet could take a step whose receipts name no key that an undated open has written. That needs the receipts before the step is admitted, and was not built.

**Test,** expected to fail: `a_tablet_with_undated_writes_gets_the_delete_of_its_own_capture`.
