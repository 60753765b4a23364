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
1,930,000 codes at p99. It is in f06e8b7, and went in the commit that added `search/watch.rs`. The
second keeps a debt with a dead zone, and stretches the caps smoothly: ordinary queries never leave
the dead zone, and the hard ones took 50,000 / 91,000 codes for 0.959.

The price is that an answer can depend on the queries before it, and that queries with no near
neighbours anywhere scan most of the index. For random directions on 2M text nothing cheaper reached
0.95.

## Scoring

Bounds alone left 37 rows to score at the median and 200 at p99, a fifth of that query's time. A cap of
100 cost 0.001 of recall, and one of 64 cost 0.005. Data with no structure needs 3,000, so the cap is
calibrated, and applies only while few of the best came late and the next bound is a long shot.

## Filters

Calibration has never seen a filter's matches, so a filtered search uses *late* alone, counted over
matching rows, with no cap. Under 12,000 matches it scores them all.
