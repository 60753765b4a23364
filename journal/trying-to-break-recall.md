# Trying to break the recall of 0.5.0's search

## Problem

The planes' risk had risen to 0.015, and [outlines](outlines.md) and [the choice of batches](rerank-risk.md) were new. The long sweeps had not run since, and only the search's author had tested it.
These runs are of commit f999db15. None found a recall@10 under 0.95, counting ties as the promise does, so nothing was changed.

## The ignored sweeps

| Sweep | Result |
| --- | --- |
| 36 mixtures of 3,000 to 100,000 rows | The worst kind's recall is 0.990. |
| Four of 700,000 rows | 0.990 |
| One of 2,000,000 rows | 0.995 |
| The spread risk | The planes lose at most 0.0005, of the 0.015 that they may. |
| The risk at every width | It holds. |

## New data on the real programs

A node and its tablets were given 29 sets of 50,000 to 200,000 rows, in one to four regions, under each metric, with 3 to 500 dimensions. The truth was a search in float64.

- **Shapes:** lengths that vary a little or by 24 orders, low rank, signs, sparse values, clusters at many scales, video, heavy tails, several modes, bursts, exact copies, zeros, categories, marks of missing values,
  large offsets, values near 1e-19 and 1e14, and real texts.
- **Queries,** 50 or 60 of each kind: held out, random, means of eight, negated, differences, and eight times too long. The searches with a larger `k`, a filter, groups or pages took 3 to 40 of those.
- **States:** settled; just after 4,000 upserts, 5,000 captures and the deletion of about half; and settled again.

Three tablets answered each query. Two were made to use outlines, by a build that ignored how much memory there was. The table has the mean, and then the worst kind of the worst set.

| Search | Full codes | Outlines of four planes | Of two |
| --- | ---: | ---: | ---: |
| `k` = 10 | 0.997 / 0.970 | 0.998 / 0.970 | 0.998 / 0.970 |
| `k` = 1 | 0.996 / 0.883 | 0.996 / 0.883 | 0.996 / 0.883 |
| `k` = 100 | 0.998 / 0.983 | 0.998 / 0.983 | 0.999 / 0.986 |
| `k` = 1,000 | 0.999 / 0.987 | 0.999 / 0.987 | 0.999 / 0.988 |
| A filter that passes 50%, 8%, 1% or one topic | 0.998 / 0.970 | 0.998 / 0.970 | 0.999 / 0.970 |
| Three pages | 0.997 / 0.985 | 0.998 / 0.987 | 0.999 / 0.988 |
| `group_by` | 0.998 / 0.955 | 0.998 / 0.955 | 0.998 / 0.955 |

The 0.883 is of ten planted hits within 0.006 of one another, whose recall@10 is 1. The 0.955 is of negated queries under cosine with a large offset, where all scores are within 0.00002 of −1.

Under real memory caps, 152,000 rows of 2,000 dimensions got 0.991 or more with outlines of four planes and of two, and 0.987 or more with no cap.
The cloud's search, `like`, records that upserts moved to new topics, a restart and 50,000 captures got 0.990 or more under each metric.

## Wrong guesses

- **That outlines would cost recall.** They gain about 0.001, probably because a limit from upper bounds admits more candidates.
- **That a crowd could narrow the margin too far.** The risk is worked out from the candidates' mean error. So I put thousands of near-duplicates, whose errors are tiny, 0.001 to 0.002 behind five or ten hits in wide leaves.
  The worst of 11 such sets got 0.989, with 300 queries for each kind.
- **That queries which share an offset would lose hits together.** Of 420 such kinds on data of rank 2 to 16, only some of rank 2 under l2 fell under 0.95, to 0.92. Their scores differ by about one step of float32.
  In a second run that counted such ties, the worst of 36 kinds got 0.952, where release 0.4.0 got 0.868.
