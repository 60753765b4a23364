# Half precision lost vectors whose dimensions have different large offsets

**Found by** a review of [the fix for a common offset](half-precision-with-a-large-offset.md).

**How it showed.** With `dtype: f16`, l2, and values of 300 ± 0.05 in some dimensions and −300 ± 0.05 in the others, shared captures aren't found by their own vectors.

**Cause.** The captures differ by less than half precision's steps, and the upload is the cloud's only original.

**What was tried.** Sending a blurred vector whole mends what one vector can show. This one looks like any vector of signs, and only its neighbours show how many bits it needs.
Comparing it with the others in its frame would miss captures that are sent one at a time, and a resend could give other bits than the first upload. Sending every vector whole is `dtype: f32`, which is the default.

**Why no other rule can mend it.** Under l2, any vector may be the centre of captures that differ by less than half precision's steps. So a rule that sees one vector, and rounds any, loses the captures around that one.

**Fix.** Under l2 a tablet sends every vector whole. So `f16` saves nothing there, and a new collection is refused it. Captures that were rounded before stay so.

**Cost.** The uploads of such a collection are about as large as under `f32`.

**Tests.** `under_l2_every_vector_arrives_whole`, and `tests/faults/upgrade/half_precision_under_l2_loses_captures.py`, in which 0.4.0 makes the collection. That release lost 118 of its 400 captures.
