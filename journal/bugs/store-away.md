# A node began a new cloud while its store was away

**How it showed.** The store's folder was moved away for a moment. An upsert was confirmed as version 1, into a new folder, and was gone when the old one came back.
A node also answered 200 at `/healthz` while its bucket didn't exist.

**Cause.** A missing store says "no such object" to every read, which is also how a new store looks. A log that found its slots gone started again from nothing, and the folder store made any folder that it lacked.

**Fix.** The first node stores an `identity`, and each node binds to it as it starts. A log checks it before it trusts an empty log or one that it has read afresh, and `/healthz` checks it too.

That alone left a gap: an upload's bytes or a blob could be written to the empty mount point, and be referred to once the volume was back. So the folder store also looks for that file before and after each write, and
whenever it finds something missing. Last, a node that restarts before its volume is mounted has no identity to compare. Its cache folder names the store that it last served, and it refuses to start if that store is now empty.

**Tests.** `storage::absence::a_node_starts_no_new_history_and_joins_none_while_its_store_is_away` and `cloud::folders::nothing_is_written_where_the_store_was_while_its_volume_is_away`. Both failed before.

**Cost.** One more read when a log is opened or is empty. A node whose store is replaced by a copy from `cellsync backup` answers 503 until it is restarted. Starting a new cloud in an emptied store needs an empty cache folder, or the removal
of one file that the error names. A node with both an empty cache and an empty store can't know that there was a cloud.
