# Near-ties at a score of zero were ranked by the codes' noise

## How it showed

The promise check negated queries on sparse vectors with no negative values, and got 0.85 to 0.92. Negated TF-IDF documents got 0.959.

## Cause

No score can pass zero there, so the best hits crowd against it, closer than a code's error. The region's recall check had no such query. Nor could it have seen the loss:
it scored only the 32 truly nearest records, which all tie.

## Fix

If most sampled records are all but at right angles to some other, and at an obtuse one to none, their negations are probes. The check scores the whole sample beside the nearest,
and keeps the best by their codes as well as by their originals. The two cases get 0.971 and 0.977.

I first looked for ties among the sample's best hits. That missed TF-IDF, where common words make ties too rare for a sample.

An independent tester of recall then got past that test with a leaky ReLU, faint noise, or dense records beside the sparse ones. A negated record is now a probe if its best scores span under half
the usual deviation, whatever their sign. Those forms get 0.972 or more. Negated TF-IDF documents get no probes by that test, and are back at 0.958. Negated topic mixtures get 0.73, as
[no fixed number of bits is enough](crowded-dimensions.md#what-is-left) for them.

## Tests

`probes_show_what_near_ties_cost_a_negated_query` and `probes_show_near_ties_though_some_values_are_a_little_negative` failed without those.

## Cost

One or two more bits a value for such a region: 183 bytes for 146, and 544 for 463. An old region is mended at its next recall check.
