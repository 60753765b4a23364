# Open: a setting hides a lost slot, and a whole restore then revives its delete

**How it shows.** A region's log loses its newest slot, a published delete. A node with an empty cache gives that number to a change of the region's settings, and `verify` says "sound".
A later `restore --lost-store` reports no loss, and brings the deleted record back, also on a tablet that had applied the delete. Without the setting, both commands name the loss.

**Cause.** [The check before a region's first write](writes-after-a-lost-published-slot.md) leaves out settings and upkeep. And `check_publishable` in `crates/cloud/src/node/verify.rs` compares only the numbers of the published slot and the log's last.
A tablet that first syncs afterwards gets a witness of the new slot, so it can't tell either.

**What was weighed.** Nothing was built. That check could guard every append to a region's log. Or an edition could name its slot's digest.

**Test,** expected to fail: `tests/faults/operations/setting_hides_a_lost_slot_from_verify.py`. It tries a setting, and no slot of upkeep.
