# A restore overrode calls about tablets and the collection

**How it showed.** Each of these calls was made on a backup before `restore` ran, and succeeded.

| The call | What the restore did | Cause |
| --- | --- | --- |
| Set the default mode or a tablet's regions to what the backup had | It brought in the lost store's. | A call that changed nothing left no edit. |
| Revoke or wipe a tablet that the backup had as revoked | A token that the lost store had issued since worked. | The same. |
| Reassign a tablet that the lost store had given a new token | It lost either the regions or the token. | A device was taken whole from one history. |
| Wipe a tablet, and enrol its name again | The lost store's token got no order to wipe. | Only a device that was still revoked counted as wiped. |

**Fix.** An entry of the control log names what its request decided, even with no edit. A restore weighs a device's token, regions and wipe each by itself.
Logging edits that change nothing would have been shorter, but the audit would have listed them.

**Tests.** Those on settings, revocations, reassignments and wipes in `restore/early.rs`. The model test now counts such calls.

**Cost.** A trailing field, which earlier releases ignore. Such a call takes a slot even without an `Idempotency-Key`. One that a node of an earlier release took is weighed as before.

**A sibling, found by reading the code.** A revocation, or a new token that named no regions, kept the backup's regions against a lost reassignment, because the regions went with the token.
An enrolment's entry now names the devices that it left where they were, and a restore takes the regions from whoever decided them. `a_new_token_that_names_no_regions_leaves_a_lost_reassignment_standing`
failed before. An enrolment that an earlier release took still counts as naming its regions.
