# A damaged copy in a caching proxy stopped downloads for good

**How it showed.** An independent tester of the core damaged files in a real nginx's cache. After one flipped bit in a pack, a tablet failed every sync, also after a restart, and went on returning a deleted record. A short copy of records kept a first download at up to 37 requests a second, with no progress.

**Cause.** Only records were ever fetched past the cache, and only if the damage showed within one uncut request. A copy that ends early looks like a cut.

**Fix.** Packs and records take the same way. A download whose copy fails its check, or ends before the place that it resumes at, goes past the cache from then on. So does one that has gained nothing in three tries, for as long as that gains bytes.
The first version counted refusals as such tries, which failed a fault test and would have sent a busy cloud more work. Only cuts and stalls count.

**Test.** `a_damaged_copy_of_a_pack_or_of_records_is_fetched_past_the_cache`. Without the fix it fails already because packs had no second way, so the tester's two scripts were run on both builds too.

**Cost.** After an outage, about one in four of the downloads that it cut ends at the cloud and not at the proxy. A tablet forgets a damaged copy when it restarts, and has to meet it again.
