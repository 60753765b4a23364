# A restore soon after two others lowered the versions

**How it showed.** The third restore went down by 4,293,851,137, and a tablet was forked.

**Cause.** Each restore added at least 2^32, which is 70 minutes of the calendar that versions follow. So a second restore ran ahead of the
calendar, and a third, from the old backup, landed below it. The lost store's versions were not looked at.

**Fix.** A restore passes the lost store's versions. That alone would leave the bug wherever the lost store is gone, so it also adds the margin only
if the calendar is behind the versions that it knows of.

**Test.** `a_restore_soon_after_two_others_still_raises_the_versions`, with and without the lost store.

**Cost.** None.
