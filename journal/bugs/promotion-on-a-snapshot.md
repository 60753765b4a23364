# A snapshot's promotion undid a delete

**Found by** an independent test of the back office.

**How it showed.** The back office deleted a held capture. A snapshot from before served for a while, and its job promoted the capture. After the restore every tablet found it.

**Cause.** The restore counted a promotion as a new write, which outlasts the lost ones.

**Fix.** A promotion is as old as the capture that it took. The slot's author tells it from an upsert, as the timestamps of 0.2.0's tablets can't.

**Tests.** `a_snapshots_promotion_revives_no_capture_that_the_lost_store_had_deleted`. The model of random restores had the same mistake.

**Cost.** None.
