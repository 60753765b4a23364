# Recall was just under 0.95 behind a hundred hidden hits in a large region

**Found by** an independent check of the promises.

**How it showed.** Among 150,000 to 500,000 random unit vectors of 384 dimensions, a filter hides each query's hundred best hits. Recall is 0.943 to 0.950, where release 0.3.0 got 0.83.

**Cause.** The [two spare bits](../near-ties.md#paying-for-the-kinds-that-can-be-mended) leave no margin at that size. With every code scored, 150,000 such records still got 0.95, so the search probably loses the rest.

**Fix.** The [trial](../codes.md#a-trial-in-a-regions-first-import) of a region's first import hides each query's hundred best hits, and takes the bits that it needs. The script's recall is now 0.976.

**Cost.** Ordinary data may take a bit, which is 96 MB on a full tablet, or about 900 MB of its 1 GB in all. Nobody has timed its searches with so little to spare. Each bit only doubles the number of hits that may be hidden.

**Test.** `tests/faults/recall/hundred_hidden_hits_lose_recall_in_a_larger_region.py`. It hides 125, so that chance can't change its verdict.
