# Open: a held capture that was never confirmed takes the backup's mode

**How it shows.** A region is set to `hold` after the backup. It logs a capture, and the store is lost before the tablet gets any reply. After `--accept-loss` that capture is shared, as an unsent one is, unless the operator has repeated the setting.

**What was tried.** Such an add counted as held if the last reply had said that its region holds. [That held captures wrongly](unconfirmed-writes-passed-for-lost.md), and was taken out. Only the lost store knew whether the add had arrived, and in which mode.

**Why no rule is exact.** The backup shares, the tablet's last reply said that the region holds, and its upload got no answer.

1. The region still held when the add arrived. It must be held again.
2. The region had been set to share again by then, and other tablets found the capture. It should be shared.

The tablet and the backup are the same in both. But sharing can't be undone, and holding can, so today's guess is the worse one here.
The information is wholly gone only if the change to `hold` came after the last reply, as the tablet then has no sign of it.

**The better rule,** not built. A region could keep the time of its last setting, and the tablet the time at which it last heard `hold`. The later would decide, and `unsent_capture_is_held_in_a_region_that_shares.py` should still pass.
That would get the first history right and hold the second's capture, which one promotion mends. It adds a field to the state, the upload and the journal, and leaves the case with no sign.

**Test.** `a_held_capture_is_held_again_though_the_store_was_lost_before_any_reply` is expected to fail.
