# A node erased files in its cache folder that it hadn't made

**How it showed.** With one folder as both `--store` and `--cache`, a restart erased every region's log. An operator's own `regions/` in the cache folder went the same way.

**Cause.** The publisher removed `CACHE/regions` whole as it started.

**Fix.** A node marks that folder as its own (`node/cache.rs`), and erases only its search replicas and scratch files from it. It takes an unmarked folder only
if that is empty or has exactly the layout of an earlier release, and otherwise refuses to start. It also refuses a store that is the cache folder, or lies in the part that it erases.

**Tests.** `cloud::folders::a_cache_that_is_a_store_or_has_the_operators_files_is_refused`, which failed before, and `only_what_a_node_made_is_erased`.

**Cost.** A node whose cache folder has a foreign `regions/` no longer starts. Logs that were erased can't be mended.
