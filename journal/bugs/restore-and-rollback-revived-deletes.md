# A restore and a rollback, in either order, revived deleted captures

**How it showed.** A rollback after a restore brought back a capture that its tablet had deleted. A restore after a rollback brought back two
held captures that the back office had deleted.

**Cause.** The restore logged a tablet's delete as the back office's, which a rollback undoes. And it dropped a delete that a lost rollback had
undone, though a rollback brings back only records.

**Fix.** A tablet's delete is [carried over](carrying-a-lost-history.md) as its own upload. Of an undone delete, the half that ends the capture is kept.
On a store that an earlier release restored, running the command again logs the tablets' deletes that are still missing.

**Tests.** `a_rollback_after_any_number_of_restores_leaves_a_tablets_delete_alone` and `a_lost_rollback_brings_back_no_held_capture`.

**Cost.** A new kind of entry, in store format 3.
