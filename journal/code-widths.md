# How many bits a record gets, and where its anchor lies

## Problem

No fixed width keeps the recall promise: 8 bits gave 0.87 on tight clusters, and 7 bits against a
centroid gave 0.48 on bursts. The starting rule was a base plus log2(distance to the anchor /
distance to the tenth neighbour). It misses bursts shorter than ten, and needs another base for real
text (6) than for round clusters (7), where nobody may turn a knob.

## The rule

Two records swap at the tenth place when their errors outweigh the gap between their scores. For a
ball of `n` points that are `d` apart, the expected loss works out at about `g(n) · e / d`, with `g`
near 0.03 for a pair, 0.8 for 30 and 1.9 for 1,000. So each point takes the least `d / g(n)` over all
the balls around it. A histogram of its distances gives them without a sort.

That alone gives text and round clusters the same width, since a point of any cell lies 0.7 times
the typical distance from the mean. Text can do with less, because its top ten stand out. The rule
discounts a ball by the square of its radius over the tenth neighbour's, up to a cap. 100,000
records, codes alone, before the correction along the point:

| Cap, loss aimed at | Text: bytes, recall, far queries | Photos: bytes, far queries | 100 loose clusters |
| --- | --- | --- | --- |
| none, 0.018, with half the weight on small balls | 327, 0.991, 0.966 | 304, 0.956 | 0.983 |
| 1.2, 0.018 | 341, 0.993, 0.973 | 333, 0.972 | 0.983 |
| **1.15, 0.020** | 330, 0.991, 0.967 | 323, 0.969 | 0.983 |
| 1.1, 0.022 | 311, 0.989, 0.958 | 318, 0.968 | 0.983 |
| 1 (no discount), 0.025 | 339, 0.992, 0.972 | 332, 0.973 | 0.981 |

The uncapped discount was a wrong guess. It is right for queries like the data, but a query from
afar sees no contrast, and photos then lost 0.044. Far queries are what keeps text at 326 bytes
and not 300.

Doubling the weight of small balls took bursts of 30 from 0.981 to 0.991, and 4,000 tight clusters
from 0.979 to 0.986, still under 315 bytes. Pairs were then overpaid, at 516 bytes for 0.997; they
now take 455 for 0.994. Up to 128 dimensions every value gets one more bit, which took 64
dimensions from 0.979 to 0.988 for 8 bytes. A region's first 256 records get up to two more: the
simulator found one region of 62, in 6,500 seeds, whose few queries came to 0.945. Then one
of 45, in 100,000 seeds, came to 0.925, probably with a burst split between the captures and the
region, where neither encoder sees it. The first 64 now get four.

## Anchors

The same histogram shows which ball would repay an anchor. The most promising is tried first, at its
mean. An anchor must save 24 bits a value beyond its own size, because each one slows scoring: text
gets 2,253 for 2,048 cells, and bursts of 7 get one each and fall to 278 bytes, anchors included.

Holding anchors as floats would make scoring simpler, but 2M records in bursts of 7 would need
440 MB of them. As codes they take 200 to 550 bytes and stay in the mapped file.

Settled codes count towards a new anchor only beyond one bit each. Otherwise every retrain would
give every cell an anchor that hardly any code uses.

## Records that arrive one at a time

A second frame lies within the first one's error, so the codes can't tell a near-duplicate from a
copy. Asking for the originals each time would mend every earlier copy whenever one more arrived.
A 16-bit fingerprint settles it for 0.6% of the size. Bursts of 30 that arrive a frame a version
reach 0.991, with 0.46 codes replaced for each record.

## What it can't see

A cell of 1,000 can't tell a cluster of 1,000 from a slice of 2M points with no structure. The
first gets 0.985. The second gets 0.978 at 100,000 points, and by the model about 0.97 at 2M. `Reading` measures that from the whole region.

## Leaner codes for a full tablet

At 326 bytes a full tablet's files and heap passed the 1 GB cap, and p99 rose fourfold. The aim was
285 bytes. On 2M text vectors, codes alone:

| Rule | Bytes | Recall | Queries in random directions |
| --- | ---: | ---: | ---: |
| the contrast's fourth power in place of its square | 304 | 0.993 | 0.963 |
| the same, beyond the contrast of chance only | 314 | 0.995 | 0.966 |
| 1.2 or 1.35 times the error, where the top ten stand out | 298 | 0.993 | 0.956 |
| **1.085 times the error, everywhere** | 304 | 0.993 | 0.962 |

285 was not built. It needs a quarter of the codes at 5 bits, and far queries would lose about 0.05
to codes alone, so no search could keep the promise. Three rules were tried before it showed that text
lies within a tenth of a bit of the step from 7 to 6, and round clusters 0.4 above it. So a small
factor does all that the clever rules did. It applies from 1.4M records, and smaller regions keep
their slack.

Finer shells in the histogram, added on the way, exposed a weakness that coarse ones had hidden: at
192 dimensions a featureless crowd shows enough contrast by chance to lose a bit (0.9745). The extra
bit for narrow points now reaches to 256.

The same step serves the other way for a tablet's own captures. Far queries on 20,000 captured text
vectors had 0.945 straight after the last add. A fifth less error gives 0.954, and 0.965 once settled.

## Where the encoder departs from the rule

| Where | The encoder | Because |
| --- | --- | --- |
| Points form a cluster | adds an anchor there | It saves more bytes than it costs. |
| New neighbours leave an old code with 1.6 times its allowed error | encodes it again from its original | It has become too coarse. |
| Vectors have 256 dimensions or fewer | adds a bit | Bits are cheap there. |
| A region has its first 256 records | adds up to four bits | Bits are cheap there. |
| A region has over 2^29 values, or 1.4M records of 384 | allows 8% more error | That saves 7%, and keeps a full tablet within its memory. |
| A tablet encodes the records that it has added | adds four bits | Those codes cross no link, and no recall check covers them. |
| Some dimensions vary far more than others | adds up to eight bits | A query that is zero in the large dimensions ranks by the small ones. |
| The metric is l2, or under cosine a point is within 0.35 of its anchor | nudges a few values to keep the point's length and its distance from the anchor | A query that is a mean of many records ranks mostly by those. |
