# Open: a held capture that was never confirmed takes the backup's mode

**How it shows.** A region is set to `hold` after the backup. It logs a capture, and the store is lost before the tablet gets any reply. After `--accept-loss` that capture is shared, as an unsent one is, unless the operator has repeated the setting.

**What was tried.** Such an add counted as held if the last reply had said that its region holds. [That held captures wrongly](unconfirmed-writes-passed-for-lost.md), and was taken out. Only the lost store knew whether the add had arrived, and in which mode.

**Test.** `a_held_capture_is_held_again_though_the_store_was_lost_before_any_reply` is expected to fail.
