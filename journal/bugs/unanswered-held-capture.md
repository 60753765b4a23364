# A held capture that was never confirmed took the backup's mode

**How it showed.** A region is set to `hold` after the backup. It logs a capture, and the store is lost before the tablet gets any reply. After `--accept-loss` that capture was shared, unless the operator had repeated the setting.
The same befell a capture that was held, and confirmed only once its region shared again.

**Cause.** A tablet took an add for held only if the reply that confirmed it said that the region holds.

**Fix.** The tablet keeps one number for each region: the last add that may have met `hold`. Every poll and every upload's reply updates it. An add up to that number is resent as held if a lost store may have had it, unless a receipt has shown it shared.

| Option | Verdict |
| --- | --- |
| Go by the last reply to an upload | [It held captures wrongly](unconfirmed-writes-passed-for-lost.md), as only a poll had told the tablet that the region shared again. |
| Hold every add that was sent and not confirmed | A store fails before it is lost, so each tablet would have captures held in regions that never held any. Nobody reviews those, and they put erasure off. Two tests require that such captures are shared. |
| Compare the times of the setting and of the tablet's news | It adds a field to the state and to the upload, and differs only if the tablet missed a change to `share`. A survey ends that within an hour. |
| **Hold those that were made final while the tablet last knew of `hold`** | A wrong guess holds a capture, which one promotion mends. |

**What is gone.** If the region began to hold after the tablet's last reply, neither the tablet nor the backup has any sign of it. The capture then takes the region's present mode, as one that was never sent does.

**Tests.** `a_held_capture_is_held_again_though_the_store_was_lost_before_any_reply` and `an_unanswered_capture_stays_held_though_its_tablet_has_heard_of_sharing_since`.

**Cost.** One optional field in the journal. Tablets of 0.4.0 keep the bug until they are upgraded.
