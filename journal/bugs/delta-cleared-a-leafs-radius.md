# A delta cleared its leaf's radius

**Who found it.** A profile of the slowest searches of a shift change.

**How it showed.** One or two searches of each shift change took 20 to 60 ms, and read about 2,000 pages.

**Cause.** Writing either of a leaf's lists made it forget its radius. The next search learnt it again from the whole leaf, which had left the memory since planes answer for it. Compaction did the same to each leaf that it moved.

**Fix.** The writer works out the radius of each list that it writes, and the leaf keeps the larger of that and its own. A list that only moves changes nothing. A radius for each list would have taken a leaf from two cache lines to three.

**Test.** `a_search_after_a_small_commit_reads_no_leaf_that_has_planes`.

**Cost.** A radius still counts the dead rows that a delta has dropped, until the leaf's base or its planes are made again.
