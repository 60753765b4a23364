# When a search stops

## Problem

Recall must be 0.95 on any data with no knob, and p99 is the headline. Easy queries need 4,000 codes
and hard ones the whole index. Calibration can only use stored rows, which may be nothing like the
queries.

## The rule hardly matters for speed

NumPy, 2M text, routing recall 0.978. Codes scanned, p50 / p99:

| Rule | Cap 22,000 | Cap 60,000 |
| --- | --- | --- |
| the same budget for all | 15,900 / 16,200 | |
| leaf's distance over the tenth's | 16,200 / 22,400 | 8,300 / 60,300 |
| the cosine that a member would need | 17,600 / 22,400 | 8,900 / 60,300 |
| gap to the first leaf, over the tenth's distance | 11,600 / 22,400 | 7,000 / 60,300 |
| that gap × scanned^0.3 | 9,800 / 22,300 | 8,200 / 52,900 |
| few of the best 30 came in the second half | 9,600 / 22,400 | 7,900 / 60,100 |
| gap, scanned and that share together | 9,400 / 22,300 | 7,100 / 60,100 |

I expected the cosine to win, as it uses the most geometry. The useful finding was the last two rows:
the share of the best rows found in the second half of a scan (*late*) averages the share still
missing (0.049 against 0.056 at 6,000 codes; 0.013 against 0.013 at 24,000), and needs no calibration.
So the gap gives speed, and *late* gives safety.

## What broke it

| Case | Recall | Cause | Fix | Then |
| --- | --- | --- | --- | --- |
| far queries, no structure | 0.91, 0.955 | the best estimates are the lucky ones, so the limit was too tight | leaders are charged 0.8 standard errors, and bounds widen with the calibrated depth | 0.976, 0.99 |
| half deleted | 0.951 | topics fell under ten members | a hasty calibration in any commit that passes 20% of change | 0.965 to 0.99 |
| a capture's own vector, beside a region | missed 1 in 60 to 600 | the small index's wide leaves all ranked behind the region's, so it got two | each part also has its own gap | none in 6,000 |
| new scenes among stored bursts | 0.88 to 0.92 | every trial was easy; and a burst is found all at once, so *late* is 0 or 1 | no search ends at a gap under those of trials outside bursts | over 0.96 |
| a topic with 10 to 19 rows | fine, at 50 times the cost | leaders 11 to 20 were noise, and kept *late* high | leaders clearly behind the tenth are dropped | |

## Queries harder than the trials

A cap is what holds p99, and it costs the hardest 15% of text queries far more than the mean. No rule
for one query can tell a rare hard one from a user whose queries are all hard. So searches share a
running estimate of what the caps cost.

The first design lifted the caps outright while a moving average was high. With a threshold low enough
to be safe it fired on ordinary queries too (p99 162,000 codes for 25,000), and the hardest 15% took
1,930,000 codes at p99. It is in f06e8b7, and f2715e7 removed it. The second keeps a debt with a dead
zone, and stretches the caps smoothly: ordinary queries stay in the dead zone, and the hard ones took
46,000 / 149,000 codes for 0.966. The price is that an answer can depend on the queries before it.

The debt alone was not enough, twice. When 2% to 10% of queries were about topics that the index hardly
had, each lost about half, too few to run up a debt: a simulated year fell to 0.927. And for random
directions on 2M text, where the codes alone give 0.970:

| A search that has overrun its cap ends | Recall |
| --- | --- |
| when *late* is under 0.3, with the debt's usual allowance | 0.946 |
| … with an allowance that shrinks as the caps stretch | 0.966 |
| when *late* is under a threshold that falls to 0.06 | 0.962 |
| … that falls to nothing | 0.947 |
| as that, but past 8 times the cap only by its gap (chosen) | 0.970 |

The fourth row surprised me. A stricter test did worse, because a stop at *late* = 0 adds no debt, so
the caps never stretched, and a lull by luck ended the scan. Such queries scanned every first copy;
[blocks.md](blocks.md) has what they do now.

Calibrating on recent hard queries was built too, and 3c2164c removed it. A spell of far queries left a
rule that would slow ordinary ones until the next calibration, and searching made the index busy. A
simulated year that still had it saw its median double against a fresh build's, probably for that reason.

A second index of 200,000 captures took its own full cap, for 1.7 times the codes at p99. A part's cap now
goes by the cube root of its share of the best rows.

## What chance alone would leave

The debt failed on a mix. A query on a topic with five records finds those at once, so *late* is 0, and the cap ends it
with the other five unfound. Easy queries paid off what little debt it showed, and a drifted index fell to 0.930.

Its tenth neighbour is no nearer than chance brings a row, and that can be calculated: if a block's members lay around
its mean in random directions, how many would beat the limit? Structure only raises that share, so it is a floor that
needs no calibration and no memory. No search ends while as many codes again would hold half a hit. The same index
gave 0.981, and ordinary text queries pay nothing. At first the floor left out the error of a block's guide; a block
of near-duplicates has no other spread, and new scenes among bursts fell to 0.942.

With the floor, the threshold on *late* needs to fall only past four times the cap, not 1.5. On generated topics the
cap is small, and a fiftieth of the queries had run on to seven times it: p99 went from 262 to 168 µs, for 0.002 of
recall. I had blamed the floor for that tail, and eight times its allowance changed nothing.

## Scoring

Bounds alone left 37 rows to score at the median and 200 at p99, a fifth of that query's time. A cap of
100 cost 0.001 of recall, and one of 64 cost 0.005. Data with no structure needs 3,000, so the cap is
calibrated, and applies only while few of the best came late and the next bound is a long shot.

## Filters

Calibration has never seen a filter's matches. The first rule stopped once one leader in twenty was late,
after 640 matches: recall was 0.96 for random matches and 0.93 for those of one topic, since it stopped
at the first lull. Now a search first meets as many matches as an index of that size would need, and
then wants no late leader at all, relenting with the leaves visited: 0.956 to 0.99, and a lower p99,
because hard queries are no longer unbounded. Up to 30,000 matches are all scored.
