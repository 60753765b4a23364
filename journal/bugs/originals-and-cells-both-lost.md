# A region that has lost both its originals and its cells publishes no delete

**How it showed.** A developer's test removes every blob of a region whose log has expired.

**Cause.** A version's manifest has the digest of all its cells, which each tablet checks. The digest after a delete needs the region's table, and the record's code or else the originals of its cell. The store has none of them.

**Why no fix was made.** The only version that the cloud could still make is an empty one. That would have each tablet drop confirmed records, of which it may hold the last copy, for a loss that a backup can mend.
Sending deletes apart from versions would need another protocol, which no released tablet speaks. So the region stops, names the object to put back, and goes on logging tablets' writes.

**Tests.** `a_region_that_has_lost_every_blob_stops_and_publishes_a_delete_after_a_repair` requires a loud stop, which [`verify --repair-from`](../repair-from-a-backup.md) ends. `a_delete_that_is_logged_while_all_blobs_are_lost_is_published_once_they_are_back` shows that the delete is only delayed.
