# Half precision lost vectors that have a large offset

**How it showed.** An independent test of apps: with `dtype: f16`, l2 and values of 300 ± 0.05, only 119 of 200 shared captures were among their own ten hits after a sync.

**Cause.** Half precision has steps of 0.25 at 300. The upload is the cloud's only original, so no code can be finer.

**Fix.** A tablet sends the rest of a vector's bits if rounding would move it by over a thousandth of its values' deviation. That also covers values that are too small for half precision.
The choice depends on the vector alone, so a repeat or a resend gives the same bits. They travel in a skippable frame of zstd's, so a node of 0.3.0 logs them and reads the rounded values as before.
As that node doesn't check them, a reader ignores any that are malformed, or that don't round to the frame's own values.

Refusing such an add would have cost a fleet its captures, since a collection's dtype can't change. Searching the tablet's own original would have mended only that tablet.
[Offsets that differ between dimensions](half-precision-with-uneven-offsets.md) were mended later.

**Tests.** `shared_captures_with_a_large_offset_are_found_by_their_own_vectors_in_half_precision` and `only_a_vector_that_half_precision_would_blur_arrives_whole_and_bad_remainders_do_no_harm`.

**Cost.** Such a vector takes about as many bytes as under `f32`. Others are sent as before. A capture that a node of 0.3.0 publishes keeps its rounded values, and that node's feed gives those.
