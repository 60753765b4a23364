# A drill beside a busy cloud reported a loss

**Found by** an independent test of restores.

**How it showed.** It said that a region had published a slot beyond its log's end, on a sound store.

**Cause.** It read the log's end before the publication.

**Fix.** It reads the publication first.

**Tests.** `a_drill_beside_a_cloud_that_goes_on_publishing_reports_no_loss`.

**Cost.** One more read of each region's editions.
