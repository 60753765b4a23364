# A promotion overwrote an import, and could not be repeated after a rollback

**How it showed.** A corrected record was imported under a held capture's id, and `promote` put the old capture over it. And after a rollback past a
promotion, the capture was on no tablet, and `promote` skipped it.

**Cause.** The search for an id's last write read only uploads and changes. It saw neither imports nor rollbacks.

**Fix.** It now reads the same acts as [a restore](carrying-a-lost-history.md), and passes over upserts and imports that a rollback has undone. The log
has only the names of an import's parts, and those expire sooner than a held capture may. So the tablet's receipts, which are kept for good, say whether an
import wrote the id. The index of ids marks slots with an import or a rollback, under new names, so older segments are built again.

**Test.** `a_capture_is_live_unless_an_upsert_or_an_import_that_still_holds_has_overwritten_it`.

**Cost.** A promotion waits until an import after its capture is published, and gets 503 if an import or a rollback is logged while it is under way.
After a rollback the capture returns to its tablet only when it is promoted again: no receipt can take back an earlier one.

**The history checker still had the old rule,** and now and then failed a fault run in which a rollback fell between two promotions of one capture.
It now asks whether the first still holds at the second's version, and so also fails a cloud that skips such a capture.
