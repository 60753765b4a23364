# A damaged copy in a caching proxy stopped downloads for good

**How it showed.** An independent tester of the core damaged files in a real nginx's cache. After one flipped bit in a pack, a tablet failed every sync, also after a restart, and went on returning a deleted record. A short copy of records kept a first download at up to 37 requests a second, with no progress.

**Cause.** Only records were ever fetched past the cache, and only if the damage showed within one uncut request. A copy that ends early looks like a cut.

**Fix.** Packs and records take the same way. A download whose copy fails its check, or ends before the place that it resumes at, goes past the cache from then on. So does one whose reply twice in a row begins or stalls, and brings no byte. Once would take a silent node for a bad copy, as a fault test showed.
A tester of the fix found that syncs of 2 or 5 s ended before any stall, so a try that is given up counts too.
The first version counted three fruitless tries instead. With refusals among them it failed a fault test, and would have sent a busy cloud more work. Without, nginx's stalls made it too slow for the tester's script, and a sync that timed out lost the count.

**Test.** `a_damaged_copy_of_a_pack_or_of_records_is_fetched_past_the_cache`. Without the fix it fails already because packs had no second way, so the tester's two scripts were run on both builds too.

**Cost.** A download that twice stalls or is cut just before a reply's first byte ends at the cloud and not at the proxy. A tablet forgets a damaged copy when it restarts, and has to meet it again.
