# A lost reply let a restore share a held capture

**How it showed.** An independent test of the fixes of resends and dates found it: after one lost reply to an upload, a lossy restore shared that capture.

**Cause.** The question of what had arrived didn't ask for the region's mode. And if the store was lost before any answer, the tablet knew of no mode for that capture.

**Fix.** The question asks. An add that was never answered at all [has a fix of its own](unanswered-held-capture.md).

**Tests.** `a_held_capture_is_held_again_though_the_reply_to_its_upload_was_lost`, and `tests/faults/office/lost_reply_lets_a_restore_share_a_held_capture.py`.

**Cost.** None. A reply names the present mode, so a change of mode around a lost reply can still mislead the tablet.
