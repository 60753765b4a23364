# One region could use up every sync

**How it showed.** While one region's uploads got 503, a sync never sent the other's captures. And if the first region changed more than a short sync could fetch, the second never got a delete.

**Cause.** Uploads left a region only when it was drained or had failed for good. Every sync began its downloads with the first region.

**Fix.** Uploads and downloads share one way of taking turns. It starts at a random region, as a restart forgets any place that is kept in memory.
Starting with the region that was in step longest ago wouldn't do: that is the one which never gets there.

**Test.** `a_region_whose_uploads_keep_failing_holds_up_no_others` and `a_region_that_no_sync_can_catch_up_with_keeps_no_other_from_its_deletes`.

**Cost.** A new tablet's first region is no longer always the first to be complete.
