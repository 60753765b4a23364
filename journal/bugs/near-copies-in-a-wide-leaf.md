# Near-copies at the centre of a wide leaf were missed

**How it showed.** An independent test of the first fixes: 100 frames of a scene, in one leaf with 15 other views, got a recall of 0.8, and some weren't found by their own vectors.

**Cause.** Two roundings had no margin. A leaf's centroid was measured with the query rounded to bytes, while the error that a code claims goes to zero next to the centroid. And the lookup table's rounding was allowed for only by a floor of about one deviation.

**Fix.** A leaf that is scanned is measured in floats. In a leaf whose radius covers the query, the margin is at least the worst that the table and the factors can be off by, and a row whose estimate is that near to the query's own distance is always scored.
Under l2 nothing but rounding spoils the estimate of the query's own record. Under cosine and dot a small share of the usual error remains, along the centroid.

**Test.** `near_copies_at_the_centre_of_a_wide_leaf_are_found_by_their_own_vectors`.

**Cost.** One more pass over each scanned leaf's centroid.
