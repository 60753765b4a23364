# Under `f16`, `like` refused a copy that `get` gave

**Found by** an independent test of the fixes of searches, once.

**How it showed.** A tablet shared a capture, and the back office wrote its original vector to a second region. `get` gave the record, and `like` answered 409.

**Cause.** The shared record has the fingerprint of the rounded vector, and the copy that of the original. `get` reads the capture log and so knows both, but `like` doesn't.

**Fix.** Under `f16`, `like` compares the records of an own id by their payloads and points, as it [already did](copy-of-an-own-capture-was-called-different.md) for a capture that isn't shared.

**Test.** `a_capture_that_is_shared_in_half_precision_and_a_copy_of_its_original_are_one_record`.

**Cost.** None.
