# An earlier image's receipt ended a capture of 0.2.0

**What went wrong.** An independent test of upgrades replaced a tablet by a spare on 0.2.0, which added a key that the first had deleted. After its upgrade the spare read its receipts from the start, and lost the capture.

**The cause.** Any device's timestamp above the converted ones counted as a later write, and an earlier image's all are.

**The fix.** Deletes are left to the receipts of format 1, which follow the log's order. Another folder's record counts as later only if it is news since the last reading.

**The tests.** `an_earlier_images_delete_does_not_end_a_held_add_that_was_logged_after_it`.

**What it costs, and what is left.** In a first download, such a capture outlasts one that another folder has shared under its key since.
