# A repair said `sound` without the backup's writes

**Found by** independent tests of the operator's tools.

**How it showed.** A log lost its newest slots, and a repair printed `sound` without the confirmed captures, or the revocation, that the backup had in them. It also couldn't put back a stripe, a request's note or the certificate authority.
A lost conflict wasn't missed, and the next update removed it from the backup too. A lost slot of the audit stopped all updates.

**Cause.** The repair did nothing unless `verify` found a fault, took a log's end only as far as it was published, and chose other objects by searching the text of faults.
An update took each conflict that the store lacked for collected, and judged the store's history by its audit too.

**Fix.** [One rule](../repair-from-a-backup.md#one-rule-for-every-log) serves every log, and a repair fails if it leaves out writes. An update removes only conflicts under the floor.
It gives up the end of its audit only once the store's has all of those entries, and otherwise names the repair.

**Tests.** `crates/cloud/tests/node/restore/repairs.rs`, and in `tests/faults/repairs` the scripts `repair_says_sound_*`, `repair_leaves_out_what_the_backup_has.py`, `lost_conflict_is_dropped_from_the_backup_too.py` and `lost_slot_of_the_audit_stops_backups.py`.

**Cost.** A repair of a sound store now lists the logs of both stores, and reads their floors and small notes.
