# One budget for every kind of query

This replaces the rule in [stop-rule.md](stop-rule.md).

## Problem

Typed queries got recall 0.87 to 0.91 after a restart or among easy ones, and 33 to 59 ms at p99 otherwise. The old rule was tuned
on stored rows, whose neighbours lie in a few leaves. A debt shared between searches made up for harder ones, too late and too much.

All figures are for the 2M text set unless stated. Those in the first three sections are from NumPy, on the leaves of 0.1.0, and count
the true neighbours that a scan meets. The codes lose another 0.008 to 0.016.

## Ranking

Share met at a budget of 40,000 and 160,000 codes, with centroids charged by their bytes:

| Ranking | Fault note | Word | Random |
| --- | --- | --- | --- |
| whole leaves in order | 0.930 / 0.980 | 0.917 / 0.973 | 0.798 / 0.956 |
| blocks, by distance + 0.35 variance (0.1.0) | 0.955 / 0.989 | 0.942 / 0.982 | 0.712 / 0.913 |
| blocks, by standard deviations to the tenth hit | 0.958 / 0.990 | 0.944 / 0.981 | 0.853 / 0.959 |

So whole leaves need about 1.7 times the bytes, even in a long scan. Made linear at the edge of the scan, the third row gives a weight
of 0.3 for stored rows and 0.67 for random directions: the two constants that 0.1.0 had found by trial. The search uses that linear form,
since it doesn't bury a narrow leaf that has since taken in an outlier.

Each doubling of the budget only halves the misses. No ranking that I tried changed that.

## What says that a search may stop

Each rule was set so that every typed kind met 0.975, under a ceiling of 160,000. The median budget of held-out queries:

| Rule | Held-out | Note |
| --- | --- | --- |
| the same budget for all | 113,000 | |
| the tenth's cosine + 0.06 ln(work) | 14,000 | its constants belong to one model, and it ignores how crowded the query's surroundings are |
| the cosine that the next block's members would need | 28,000 to 80,000 | a word's neighbours hide among millions of unlikely codes, not in the next block |
| sum over all unscanned codes of (tenth's distance / theirs)^10 | 5,000 | among text, photos of new things always stopped at the floor |
| sum of exp(−20 κ²), κ being the cosine that each would need | 9,000 | |
| that sum over the work done (chosen) | 20,000 | |

I had expected the third to win, as 0.1.0 had. The sums win because they count how many codes are left as well as how likely each is.

The fifth is quicker than the chosen one, but only right on average: queries that only just pass it missed 3 to 5%, and a user's queries may
all be such. Misses in a thousand, by the sum when the search stops:

| Codes scanned, and the sum | Stored rows | Held-out | Words | Photos of new things, among text |
| --- | --- | --- | --- | --- |
| 5,000; 100 to 300 | 10 | 8 | 32 | 15 |
| 5,000; 300 to 1,000 | 21 | 31 | 53 | 58 |
| 14,000; 300 to 1,000 | 6 | 10 | 25 | 13 |
| 14,000; 1,000 to 3,000 | 14 | 18 | 49 | 20 |
| 40,000; 1,000 to 3,000 | 2 | 5 | 21 | |

The sum means about the same for text and photos, and the safe sum grows with the work. Calibration therefore finds where trials' losses
cross 1.2%, and not where their mean does.

## Trials that are hard enough

Queries made from stored rows, at 160,000 codes. The hardest typed kinds met 0.986.

| Trial | Met |
| --- | --- |
| the sum or the difference of two rows | 0.997 |
| a row, pushed away from its centroid | 0.995 |
| a row minus its centroid (chosen) | 0.968 |

A residual asks for what sets a passage apart from its topic, which is what a typed word does. On MiniLM, typed queries miss under half as
much as residuals, and I first allowed residuals 3.5%. On e5-small-v2 with its prefixes, part numbers missed nine tenths as much and got 0.949.
The allowance became 2.8%, which cost MiniLM's queries a fifth more time than they seemed to need.

Four kinds of query had been kept aside until the end. Three got 0.967 or more, but notes in a technician's shorthand got 0.952 with MiniLM and 0.957 with
e5. That keeps the promise with almost no margin, so the allowance is now 2.2%. They get 0.962 and 0.960, and every typed query scans a third more. Those four
kinds have now been tuned to, and the next check needs new ones.

With 384 residual trials, the ceiling of one index varied from 110,000 to 170,000. It now takes 960.

## Hits that are no better than chance

The same sum with all 384 dimensions is the number of hits that chance would put in the unscanned codes. It needs no calibration. In the
product, for random directions, where the codes allow 0.961:

| Codes left to chance | Margin, in standard errors | Recall | Scanned, median | Reranked, median |
| --- | --- | --- | --- | --- |
| 1 | 2.3 | 0.948 | 200,000 | 9,800 |
| 0.5 | 2.0 | 0.953 | 407,000 | 9,200 |
| 0.5 | 2.6 | 0.955 | 407,000 | 19,700 |
| 0.25 | 2.3 | 0.957 | 796,000 | 16,300 |

I chose 0.45, and then found 0.945 for random directions on 200,000 generated vectors whose topics are flat, and 0.953 for topics of four records. It is
now 0.15. That costs the median, but hardly p99, whose queries scanned everything already.

My first sum left out the unscanned blocks of opened leaves. For one large round cluster those are all that there is.

## What went away

The limit of each round is the exact distance of the tenth hit so far, where it was an estimate. That removed the second walk, the allowance for
lucky estimates and the case of [near-duplicates that share one error](flattered-bursts.md). A filter is a larger `k`, which removed its own brake.
No commit calibrates any more: an index that has outgrown its rule is scanned whole until upkeep has. A third of it was
tried first: it was no quicker, since nearly every leaf had to be opened, and got 0.937 on wide vectors straight after a sync.

## Small indexes

The least ceiling was 40 times the root of the rows, which is 4,000 codes for 10,000 rows. There, after a third of the rows had been replaced, scattered
queries got 0.949 to 0.955, while 20,000 rows got 0.989. The load test showed it, and no trial had. Scanning a small index whole is cheap, so no ceiling
is now under 16,384. From 6,000 to 30,000 rows those queries get 0.985 or more.

## The first letters of a word

A second set of queries was kept aside, and one kind broke the promise. Fragments of two to four letters got 0.934 with MiniLM and 0.930 with e5.
The codes allow 0.991. The ceiling lost 0.042 of that, and early stops 0.015. Their neighbours share one rare token, and lie in leaves about
anything at all.

**Who was missed.** Only 47% of the missed rows had a spilled copy, against 75% of all rows. The rule left out rows with no good second leaf, and
those are the outliers that such queries hit. Recall at a fixed ceiling, on 2M texts and on 500,000 of e5:

| Spilled copies | Leaves, MB | Word starts | Misspelt notes | e5: word starts | e5: means of five |
| --- | ---: | ---: | ---: | ---: | ---: |
| as they were | 214 | 0.948 | 0.967 | 0.940 | 0.970 |
| twice the weight on right angles; more for outliers, and fewer for central rows | 221 | 0.955 | 0.970 | 0.946 | **0.950** |
| … and no fewer for central rows (chosen) | | | | 0.944 | 0.970 |
| for every row | | | | 0.945 | 0.970 |

The second row looked best in NumPy. But it took the copy from one row that is a neighbour of a sixth of all the means of five. A kind's recall can
hang on a few such hubs, so no row should lose a copy for an average's sake. Ranking blocks by their farthest member, and not by their
variance, gained nothing.

**Early stops.** In the same state, a search that had found a hit in the last three quarters of its scan went on to miss three or four times as much as one
that hadn't. Going up to twice as far in that case halves the loss, for much less work than a lower threshold for all. Counting
near misses as well gained nothing more. Held-out queries scan 26,000 codes at the median where they scanned 16,000, and photos of new things 13,000
for 8,000. Small indexes stop later for the same reason. That is over the tenth that they were allowed to lose, and I took it for the promise's sake.

**Calibration was too hopeful.** A trial's truth is what it finds in 30% of the rows. For e5 that was under twice the ceiling, so over half of the
misses were never seen. Each doubling halves the misses, so a trial now counts those of its last half twice. Generated topics then asked for a ceiling
of 1.5M, because their residuals are nearly random, and so ceilings now have an upper limit too. The ceiling of one data set still varies by a
fifth from build to build, and the floor was raised so that a low draw is safe.

**Deltas took the budget.** Opening more leaves made recall fall, which made no sense. Two leaves in three had a delta of a row or two, and each
counted as 16 codes. A block now counts for what it holds.

Word starts now get about 0.96. Every typed query pays for that, with 215,000 codes where it scanned 155,000.

**Under filters,** the same queries got 0.949 when the matches were a quarter of the topics, and had recall to spare when they were random.

| The ceiling grows by | A quarter, by topic | A twentieth, at random: p99 |
| --- | ---: | ---: |
| rarity to the power 0.4 | 0.949 | 2.6 ms |
| … 0.5 | 0.957 | 4.9 ms |
| … 0.35, times the root of how much rarer matches are here than overall (chosen) | 0.958 | 2.2 ms |
