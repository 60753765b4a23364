# A capture that a restore had carried over was logged again, and undid its delete

**How it showed.** Confirmed captures couldn't be read while a tablet sent its writes again to a store that had gone back. The restore then carried them over, with the back office's delete of one.
When the disk gave them, the tablet logged them again: they were in the feed twice, and the deleted one was back. The simulator's author staged it.

**Cause.** Once uploads had stepped over a write, the cloud was taken to lack it for good.

**Fix.** A write that had been confirmed before the cloud went back is [asked about](disk-from-before-a-step-over.md) before it is logged again.

**Test.** `a_capture_that_was_unreadable_while_a_restore_carried_it_over_is_not_sent_again`.

**Cost.** A request for every few hundred such writes. One that is logged again before the restore has run still arrives twice.
