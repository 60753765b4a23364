# One damaged slot stopped every region's erasure

**How it showed.** An independent test of the cloud found it in 0.3.0: 60 days after one bit had flipped in an old slot, another region's deleted captures were still stored.

**Cause.** The search for expired slots gave up at the damaged one. The sweep of uploads collected every log first, and so failed with it. The duties after that were then skipped too.

**Fix.** A damaged slot expires with the next sound one, unless it may hold a capture that is not acknowledged. The sweep of uploads goes on without it, and each duty is tried whatever became of the others.

**Test.** `a_damaged_slot_holds_up_no_regions_erasure_unless_it_may_hold_a_capture`, and `tests/faults/cloud/one_damaged_log_stops_all_erasure.py`.

**Cost.** A damaged slot that may hold captures keeps all the uploads of its period, other regions' too, until it is put back. The first fix let those expire, and an independent test of it lost 60 held captures that way. A region whose log can't be opened at all still holds up the sweep of uploads, as they may be the only copies of its captures.
