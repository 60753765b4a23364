# A damaged log took back a tablet's confirmations

**How it showed.** An independent test of the operator's tools flipped a bit in the log of a region that a tablet had left. The tablet called its confirmed captures there pending, searched them again with one that the office had deleted, and kept them through a wipe.

**Cause.** A survey has no status for a damaged region but an empty one, and a survey's statuses replace what the tablet believed.

**Fix.** While the store's history is the same, a damaged region's statuses take back no add's confirmation. After a restore they do as before, since the writes may really be gone.

**A wrong first fix** spared the deletes too. An independent test of it moved a tablet while its old region was damaged, and an earlier delete never reached the new region. So deletes are still sent again, and stay pending until the repair.

**Tests.** `a_survey_that_lacks_a_damaged_log_takes_back_no_confirmation`, and `tests/faults/operations/damaged_log_unconfirms_captures_and_a_wipe_keeps_them.py`.

**Cost.** None. A tablet of 0.5.0 keeps the bug until it is upgraded.
