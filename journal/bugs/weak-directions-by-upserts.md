# Very weak directions lost recall in a region that upserts filled

**How it showed.** Queries along directions that are 50 times weaker than the rest got a recall of 0.85 to 0.93 if the region was filled by upserts of 500, and 0.976 if it was imported.

**Cause.** Only a region's first import had [the trial](very-weak-directions.md) that finds such directions. That fix changed its test's workload to an import, which hid this case.

**Fix.** The recall check now includes the trial whenever the region has doubled since its last, however the records came. On a real node and tablet, recall at 1,000, 2,000 and 3,000 records went from
0.873, 0.857 and 0.848 to 0.975, 0.982 and 0.984. The same goes for hidden hits and marks of missing values, and for a region that grows far beyond its first import.

**Options.** A trial at every check would have made upgraded fleets download their regions again. So would one whenever a count passes a power of two, which needs no state: a region of 2.09M would pass one within days.
So the snapshot has an optional count, `tried_with`. Where it is missing, because an earlier release made the snapshot, the region counts as tried at its present size.

**Cost.** If a trial calls for bits, tablets download the region again. That is at most twice what its growth since the last trial had cost them.

**What it doesn't reach.** A trial needs a thousand records, and twice as many as there are dimensions to see weak directions. A region whose records are replaced one by one, while its size stays the same, keeps its bits.

**Tests.** `tests/faults/recall/weak_directions_lose_recall_in_a_region_that_upserts_fill.py` and `a_region_takes_the_bits_that_hard_queries_need_once_it_has_doubled_and_no_sooner`.
