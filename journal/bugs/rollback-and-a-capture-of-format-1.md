# No rollback gave back a held capture that 0.2.0 had uploaded

**Found by** an independent test of upgrades.

**How it showed.** Its promotion was rolled back. The cloud held it again, and its tablet didn't find it.

**Cause.** Such a capture goes by receipts of format 1, and none of those revives one.

**Fix.** A rollback masks the receipts that it undoes, and the tablet's next step starts its receipts over. That needs no change in any tablet.

**Tests.** `no_receipt_ends_a_held_capture_while_a_rollback_has_undone_all_that_ended_it`.

**Cost.** That step is a comparison. A rollback that 0.3.0 publishes neither masks nor unmasks, nor does one that a restore logs after a snapshot's own writes.
