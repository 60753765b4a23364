# After two lossy restores, a resend undid a patch

**How it showed.** An independent test of the fixes of resends and dates found it: a patch that the second backup had was undone.

**Cause.** The cloud looked for admin writes only since the last loss, and the tablet remembered only that one.

**Fix.** The tablet remembers each loss while it keeps any of its writes, and names the first that a write came before. Looking back to the first loss for every write would put that patch over a correction that was first sent after it.

An independent test then kept a tablet offline through both restores: `tests/faults/office/tablet_that_missed_the_first_loss_undoes_a_patch.py`. A restore's version is its time, so the tablet now names the time of its last reply as that version.

**Tests.** `a_write_that_two_restores_lose_gets_only_the_patches_that_followed_its_first_upload`, and `tests/faults/office/second_loss_undoes_a_patch_that_the_backup_has.py`.

**Cost.** An upload ends where the writes of another loss begin.
