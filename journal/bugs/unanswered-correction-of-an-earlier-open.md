# An earlier open's unanswered correction undid a snapshot's delete

**How it showed.** A tablet sent a correction, got no reply, and restarted. The store went back to a snapshot, which took a delete of that id before `restore --accept-loss`. The resend undid the delete.

**Cause.** [The fix for unanswered adds](unanswered-correction-undid-a-snapshots-delete.md) kept the folder's time at the last reply only in memory. After a restart, the add couldn't be told from one that followed the delete.

**Fix.** The journal keeps that time, with the store's time in the same reply. Any final write of an earlier open already counted as perhaps sent.

**Wrong guess.** This was thought to need a new format, and a record of which writes were sent. One optional field does, which 0.4.0 skips.

**Test.** `a_correction_that_an_earlier_open_sent_with_no_reply_undoes_no_write_of_a_snapshot`.

**Cost.** Nine bytes in an entry that is saved anyway. Tablets of 0.4.0 keep the bug.
