# Tiny distances lost recall under l2

**Found by** an independent test of recall.

**How it showed.** Records that lay 6e-21 apart had a recall of 0.32, though the limits allow 1e-21.

**Cause.** A leaf keeps each record's squared distance from its centroid in bfloat16, whose least step is 9e-41. No margin allowed for that rounding.

**Fix.** A search whose worst hit has a squared distance under 1e-35 scores every row, as one with tiny products already did under dot. A worst hit at zero is exempt, since nothing can be nearer. So copies of the query cost no more than before.

**Tests.** `recall_holds_under_l2_down_to_the_least_distance_that_the_limits_allow`, `copies_of_the_query_do_not_make_a_search_score_every_row` and `tiny_distances_within_the_limits_lose_recall_under_l2.py`.

**Cost.** Only such searches are slower: they read every code.
