# Open: very weak directions lose recall in a region that upserts fill

**How it shows.** Queries along directions that are 50 times weaker than the rest get a recall of 0.925 if the region was filled by upserts of 500, and 0.976 if it was imported.

**Cause.** Only a region's first import has [the trial](very-weak-directions.md) that finds such directions. That fix changed its test's workload to an import, which hid this case.

**Test.** `directions_that_are_fifty_times_weaker_keep_recall_in_a_region_that_upserts_fill` is expected to fail.
