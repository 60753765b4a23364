# Half precision loses vectors that have a large offset (open)

**How it showed.** An independent test of apps: with `dtype: f16`, l2 and values of 300 ± 0.05, only 119 of 200 shared captures were among their own ten hits after a sync.

**Cause.** Half precision has steps of 0.25 at 300. The upload is the cloud's only original, so no code can be finer.

**What was weighed.** None of these was built.

- Refusing such an add. One vector doesn't show how near its neighbours are, and a collection's dtype can't change, so a fleet would lose its captures altogether.
- Searching the tablet's own original after it is shared. That mends one tablet, and no other.
- Uploading such a frame in single precision. That mends an offset that all dimensions share, but a node of 0.3.0 can't read such a frame from a log. It needs a new format of the store.

**Test.** `shared_captures_with_a_large_offset_are_found_by_their_own_vectors_in_half_precision` is expected to fail.
