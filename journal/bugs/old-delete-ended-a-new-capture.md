# A write that came back after weeks deleted a newer capture

**How it showed.** In the simulator, with bad sectors made 15 times as common. An add was deleted and became unreadable, and its key was
added again. When the sector mended after the retention, the newer record vanished from the region.

**Cause.** The tablet had forgotten the newer add, so the old add and its delete looked like the last word on the key, and were sent. The
ledger kept only forgotten deletes for absent writes.

**Fix.** While unsent writes are absent, it keeps the keys of forgotten adds too, and an earlier write of such a key isn't taken back. The
first try only gave the old add another state, which the delete behind it overwrote. Keeping all later adds in the log was dropped, since a
sector may stay bad for good.

The ledger kept 16,384 such events at most, and past that the bug was back. They now move to a list beside the log, in two copies and without
a limit. So no absent write is given up for a count, and the log needn't keep later deletes for them. An add that comes back is
[sent to the feed alone](key-reused-while-unreadable.md). The existing list of forgotten keys wouldn't do: it has 32 bits of each, and no order.

**Test.** `a_delete_that_comes_back_after_weeks_leaves_a_later_capture_of_its_key` and
`a_delete_that_comes_back_after_very_many_writes_leaves_a_later_capture_of_its_key`.

**Cost.** While writes are absent, each that is forgotten takes up to 60 bytes of disk, and is read once more if any of them is unsent.
