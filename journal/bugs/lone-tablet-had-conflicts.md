# A lone tablet was told of conflicts with itself

**Found by** an independent check of clients' records.

**How it showed.** A delete that followed a move was listed against the back office's record in the new region. After a wipe and a restore, a correction was listed against the tablet's own first capture.

**Cause.** The accounted slot is 0 in a new region and after a restore, so all earlier writes passed for unknown.

**Fix.** The back office's write doesn't count against a delete that another region already had. A check also names the last version that the folder had with nothing unsent, which outlasts a restore, and the writes in that version are known.

**Tests.** `lone_tablets_move_is_listed_as_a_conflict.py` and `lone_tablets_correction_is_listed_after_a_restore.py`.

**Cost.** A check reads the ends of the tablet's other regions. A forgotten capture that the restore has carried over under a new version can still be listed.
