# The second bit lost recall far from the origin

**Found by.** An independent test of the search by planes, before any release had it.

**How it showed.** With a common offset of 1,000 times the records' spread, under l2 or cosine, recall fell from 0.995 to 0.92 to 0.95 once the
[second bit](../codes-under-a-cap.md) was on, and to 0.71 for queries near the mean. At 3,000 times, up to one stored vector in 80 didn't find itself.

**Cause.** Each slot kept two products as bfloat16, with the centre and with the centroid, and a search took one from the other. Both grow with the
offset, and so does their rounding, while their difference does not.

**Fix.** A slot keeps the product with the centroid less the centre, in place of that with the centre.

**Test.** `magnitudes_lose_no_recall_far_from_the_origin`, which found 951 hits of 1,000. [Outlines](../outlines.md) have replaced the second bit, and their test of recall has the same set.

**Cost.** None. Magnitudes are never stored.
