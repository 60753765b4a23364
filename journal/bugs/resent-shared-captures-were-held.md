# Shared captures were held when they were sent again

**How it showed.** An independent test of the core repeated a change from `share` to `hold` after `--accept-loss`, before it let tablets in. The captures that had been shared left every other tablet's search.

**Cause.** A resend named only the adds that were held. The others took the region's present mode, so that no token could share by its own word.

**Fix.** The tablet also says which were shared, by their receipts. The cloud believes it only if the region has itself shared since the last such restore, and only for 30 days.

**What failed.** The first version took the mode from the reply that confirmed an add. An independent test showed that after a lost reply this shared held captures: `tests/faults/office/resend_shares_a_held_capture.py`. So an add whose receipt never came takes the present mode.

**Tests.** `a_shared_capture_is_shared_again_only_if_the_restored_region_has_lately_shared`, and `tests/faults/office/resent_shared_captures_are_held.py`.

**Cost.** In those 30 days, a program that has one of the region's tokens can [pass a new capture off as a resend](open-false-resend-is-shared.md), and so share it unreviewed. Preventing that would take a signature for each capture.
If the backup's region holds, resends are held until the operator sets it to share. There is one more optional field in an upload's head, a checkpoint and the tablet's journal.
