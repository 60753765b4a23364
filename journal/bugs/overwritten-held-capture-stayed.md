# A tablet went on finding a held capture that was overwritten

**Found by** an independent check of clients' records.

**How it showed.** Two folders of one name captured a key in a region that holds. The loser stayed in its tablet's search for good, and the first folder counted no loss.

**Cause.** Only receipts ended captures, and a held add makes none.

**Fix.** A poll shows that another folder has written, and [the tablet then asks which of its adds have lost](../clashing-adds.md). It notes those, so that no older receipt brings them back.

**Tests.** `overwritten_held_capture_stays_on_its_tablet.py`, `a_held_capture_that_arrives_second_and_loses_leaves_its_tablet` and `an_overwritten_capture_leaves_a_tablet_that_only_syncs_in_the_background`.

**Cost.** A few bytes in each poll's reply. A held add wakes no poll, so in the background the tablet hears at its next.
