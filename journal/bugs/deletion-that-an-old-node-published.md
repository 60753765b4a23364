# A node of 0.3.0 published a region's deletion, and deleted captures returned

**Found by** an independent test of the first fixes.

**How it showed.** A tablet's deletes went ahead of its adds, and the region was deleted. Where 0.3.0 published that, the adds became records when they came.

**Cause.** The deletion's time was under those deletes, and only the new publisher kept them. A guard looked for old nodes that were running, and couldn't see one that started later.

**Fix.** The deletes are logged again after the deletion, before it is confirmed, and at the latest before the tablet's next adds. If the log no longer has them all, the deletion gets a time above them. The guard is gone.

**Tests.** `a_regions_deletion_is_followed_by_the_deletes_that_went_ahead_of_a_backlog`.

**Cost.** One more slot for each such tablet. If its deletes are older than the retention, the rest of its backlog only joins the feed, as in 0.3.0.
