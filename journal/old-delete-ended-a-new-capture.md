# A write that came back after weeks deleted a newer capture

**How it showed.** In the simulator, with bad sectors made 15 times as common. An add was deleted and became unreadable, and its key was
added again. When the sector mended after the retention, the newer record vanished from the region.

**Cause.** The tablet had forgotten the newer add, so the old add and its delete looked like the last word on the key, and were sent. The
ledger kept only forgotten deletes for absent writes.

**Fix.** While unsent writes are absent, it keeps the keys of forgotten adds too, and an earlier write of such a key isn't taken back. The
first try only gave the old add another state, which the delete behind it overwrote. Keeping all later adds in the log was dropped, since a
sector may stay bad for good.

**Test.** `a_delete_that_comes_back_after_weeks_leaves_a_later_capture_of_its_key`.

**Cost.** Those keys count towards the 16,384 events that the ledger keeps for writes that are no longer awaited. Past that they are
dropped, and the bug remains: see `a_delete_that_comes_back_after_very_many_writes_leaves_a_later_capture_of_its_key`, which is expected to
fail.
