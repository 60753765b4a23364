# Small topics were missed after a rebuild

## How it showed

An index of 200,000 to 400,000 rows in Gaussian clusters also had a few topics of 15 to 60 rows. After a rebuild, or on a new tablet, queries on those got
0.81 to 0.95 at 32 to 128 dimensions. Before the rebuild they were right, as [strays](new-topics-were-missed.md). At 384 dimensions and on real text they were right too.

## Cause

A rebuild gives every row to its nearest leaf. A topic too small for a centroid is about as near to dozens. A search found ten of its rows within the floor,
after which no other leaf seemed plausible. Calibration saw nothing, since such rows were one trial in a hundred.

## Fix

No search stops early before it has scanned four times the codes of the leaves that are about as near as its nearest. "About" is two deviations of
how far a neighbour's distances differ from the query's. It needs no spread and no calibration, so old indexes have it at once.

| Rule | Worst recall at 32, 64 and 128 dimensions |
| --- | --- |
| none | 0.846, 0.813, 0.897 |
| a query that would be a stray goes to the ceiling | not run, 0.967, 0.932 |
| one deviation, four times the codes | 0.963, 0.942, 0.920 |
| two deviations, twice the codes | 0.990, 0.984, 0.989 |

The second row was my first fix. It failed where leaves mix several topics, since anything fits those. The last failed nearly, at 0.953, when the same data was
turned into 384 dimensions, so no more than 128 count. I then took four times the codes, for slack.

## Test

`topics_too_small_for_a_leaf_are_found_after_a_rebuild` got 0.905 without it.

## Cost

Easy queries on real text scan more, and hard ones no more. Queries in a cluster that has its own leaves still stop at the floor.

In `fleet --preset short`, three runs each, all the fixes since c35b7ec together took a full tablet's p50 from 2.2 to 3.0 ms, and its p99 from 5.9 to 6.8. The hardest kind's
p99 went from 6.5 to 6.9, and that of held-out queries from 3.1 to 5.3, since more of the easier queries reach the ceiling. I didn't time this fix alone, but it is the likely cause.

Two tests held queries on small topics to under 4,000 and 6,000 codes, which is the stop that lost hits. They still check those queries' recall, and now hold queries on large topics to those limits.
