# Other users could read the records in a node's cache

**How it showed.** With the store closed to other users, the cache's `regions/` still had the usual mode. It holds the ids, payloads and codes of each region that is searched.

**Cause.** Only the store had been closed.

**Fix.** A node closes `regions/` once it has claimed it, before it serves. The rest of the cache stays open, as `ca.pem` is for others to read. The scratch folder of a command that works on a store directly is closed too.

**Test.** `the_records_in_a_cache_are_closed_to_other_users`, which failed before. The scratch folder has no test.

**Cost.** None.
