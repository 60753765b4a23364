# A setting hid a lost slot, and a whole restore then revived its delete

**How it shows.** A region's log loses its newest slot, a published delete. A node with an empty cache gives that number to a change of the region's settings, and `verify` says "sound".
A later `restore --lost-store` reports no loss, and brings the deleted record back, also on a tablet that had applied the delete. Without the setting, both commands name the loss.

**Cause.** [The check before a region's first write](writes-after-a-lost-published-slot.md) left out settings and upkeep, and `verify` compares only the numbers of the published slot and the log's last.

**Fix.** The check has moved from the callers into the region's commit, so every slot waits for it. The lost number stays free, and [a repair](../repair-from-a-backup.md) can fill it.
An edition could instead name its slot's digest. That would only report the loss, and after the number was taken.

**Test.** `tests/faults/operations/setting_hides_a_lost_slot_from_verify.py` failed before.

**Cost.** A node that has not yet served a region reads its newest edition once before its first slot of upkeep there. A node of 0.4.0 can still take the number.
