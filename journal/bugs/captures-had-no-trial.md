# A tablet's own captures lost recall on data that needs fine codes

**Found by** an independent test of recall.

**How it showed.** Readings in which −9999 marks the missing ones had a recall of 0.87 as captures, and 0.995 as a region.

**Cause.** The cloud tries a region's data and gives it the bits that it needs. A capture got four spare bits, whatever it needed.

**Fix.** A search [scores a capture by its original](../scoring-by-originals.md) where its code leaves a doubt.

**Tests.** `each_kind_of_query_ranks_indexed_captures_as_it_does_unindexed_ones` and the others of `originals` in the device's and the index's tests, and `held_captures_get_no_trial_and_lose_recall.py`.

**Cost.** About one read of the log for ten hits that are captures, and 24 to 48 bytes of heap for each capture.
