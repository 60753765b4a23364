# The manual's repeats undid deletes and corrections

**Found by** independent tests of the operator's tools.

**How it showed.** After a restore, the manual had imports and upserts repeated. That brought back a record that had been deleted since, and ended a tablet's correction.

**Cause.** A restore carries deletes and tablets' writes over, and a repeat is a new write that comes after them. The operator has no record of what tablets wrote.

**Fix.** The restore names each id whose dropped write was followed by one that it carries over, and the spans that a rollback or a deletion of the region has undone. The steps leave those out, and keep the tablets away until the repeats are made.
A run that follows an interrupted one reads the grafted slots again, so that it names the same.

| Also weighed | Why not |
| --- | --- |
| Name every id that was written after a dropped write | An upsert, a delete and another upsert must all be repeated, and so must an upsert that a tablet's older write only followed in the log. |
| Carry upserts and imports over too | It would need the lost publication or its parts, which [the graft](../grafting-a-lost-store.md) does without. |

**What is left.** Without the old store, nothing knows which came first. The steps have the operator repeat all writes in their order, and look a tablet's id up before writing to it.

**Tests.** `tests/faults/repairs/manuals_procedures_hold_while_tablets_work.py` plays each numbered procedure from the manual's own text. `crates/cloud/tests/node/restore/rewrites.rs` has each kind of name.

**Cost.** A restore keeps the ids of the dropped writes in memory, and tablets stay away for longer.
