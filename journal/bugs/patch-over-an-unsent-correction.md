# A patch overwrote an unsent correction

**How it showed.** An independent test of the fixes of resends and dates found it: after `--accept-loss`, a patch of the old record replaced the payload of a correction that had never been sent. 0.3.0 kept it.

**Cause.** A tablet with no lost writes said nothing, so the cloud took all under the floor for resends, as it must for 0.3.0. And one that had lost a write took all earlier ones for lost, though deletes go ahead of adds.

**Fix.** On hearing of such a restore, the tablet [notes which writes the cloud may have had](../resends.md#which-writes-are-resent), and says of each upload under the floor whether it has those. The same note decides which writes are lifted over the floor.

**What failed.** The first version counted every write that a request had carried. But the request that learns of the restore carries writes too, and no history logs those.

**Tests.** `a_patch_since_the_restore_leaves_a_correction_that_was_never_sent`, `a_patch_leaves_an_unsent_correction_whose_delete_had_gone_ahead`, and `tests/faults/office/patch_overwrites_an_unsent_correction.py`.

**Cost.** An optional field of the tablet's journal, and one of an upload's head. A folder that is put back from a backup takes what its original had sent for unsent, so that undoes a repeated patch, as in 0.3.0.
