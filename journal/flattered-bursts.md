# When near-duplicates share one error

## Problem

The recall table's bursts of 5,000, added as captures, had 0.83 straight after the last add and 0.99
once settled. Every failing query got all ten hits from the first 500 frames of one burst.

## Options

Those frames had joined wide leaves, before the burst had leaves of its own.

1. **Such leaves rank too well, and the search stops early.** This was the first guess. Bounding a
   leaf's gap by its members' mean distance changed nothing: 0.830 in four runs of four.
2. **Scan again when the limit proves wrong** (chosen). In a wide leaf, near-duplicates have the same
   sign code, and so the same error. When it flatters them they fill the leaders, and pull the limit
   under the burst's true distance. The other frames have almost exact estimates, so all are shut
   out. If the scored hits lie beyond the limit, and within a tenth of a standard error of each
   other, the search runs once more with the limit held at the last hit. That gives 0.991.

On 100,000 text vectors and on three synthetic sets, p50 and p99 stayed within the noise.

That second scan has since become the [second walk](blocks.md), which scores rows as it meets them.
