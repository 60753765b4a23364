# After two lossy restores, a resend undoes a patch

**How it showed.** An independent test of the fixes of resends and dates found it: a patch that the second backup had was undone.

**Cause.** By reading, `first_slot_after` looks only past the last loss.

**It is open.** No fix has been tried yet.

**Test.** `tests/faults/office/second_loss_undoes_a_patch_that_the_backup_has.py` is expected to fail.
