# A failed sync left a hole in one file of the journal

**How it showed.** In seed 1508 on 2f8f793c, one file of a tablet's journal was removed, and the open said that deletes may be lost. The other file should have had them all.

**Cause.** The sync of the second file had failed, and the app was killed before it could write the journal anew. Linux goes on showing such bytes, and never writes them. So the next open found that all copies agreed, and appended after them. A power cut then left a hole in that file.
The batch in the hole had not been confirmed, but the open couldn't know that.

**Fix.** An open's first batch is written together with the one before it. No earlier batch can be in doubt, since a save that fails makes the next one write both files anew.

**Test.** `a_batch_whose_sync_failed_before_a_kill_leaves_no_hole_in_either_file`.

**Cost.** An open's first save writes one more batch, which may be the whole snapshot. It needs no further sync.

**Wrong guess.** The trace says "damaging byte 316", so I looked for a flipped bit that could spoil four copies. That line is also printed when the file is removed.
