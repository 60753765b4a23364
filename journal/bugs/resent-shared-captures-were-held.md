# Shared captures were held when they were sent again

**How it showed.** An independent test of the core repeated a change from `share` to `hold` after `--accept-loss`, before it let tablets in. The captures that had been shared left every other tablet's search.

**Cause.** A resend named only the adds that were held. The others took the region's present mode, so that no token could share by its own word.

**Fix, since undone.** In 0.4.0 the tablet also said which were shared, by their receipts. The cloud believed it if the region had itself shared since the last such restore, and for 30 days.
That let a token [pass a new capture off as a resend](false-resend-is-shared.md). So such captures are held again, and a promotion shares them.

**What failed.** The first version took the mode from the reply that confirmed an add. An independent test showed that after a lost reply this shared held captures: `tests/faults/office/resend_shares_a_held_capture.py`.

**Tests.** `a_shared_capture_that_is_resent_to_a_region_that_holds_is_held_until_it_is_promoted`, and `tests/faults/office/resent_shared_captures_are_held.py`.

**Cost.** The operator has to promote them.
