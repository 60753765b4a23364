# A capture hid its own record for good

**What went wrong.** An independent test of tablets' writes lost an upload's reply, and moved the tablet away and back. No later patch of that record showed.

**The cause.** Leaving makes an unconfirmed shared add live again, but its receipt had been read.

**The fix.** That change has the region's receipts read again.

**The tests.** `a_capture_that_was_unconfirmed_when_its_region_was_left_hides_no_later_patch`.

**What it costs, and what is left.** One more download of the receipts.
