# Reranking as far as the risk repays

## The problem
A search scored every candidate whose estimate was within a fixed margin of the worst hit: 2.4 standard errors, or 2.0 after
100,000 codes. Scattered queries on 2M generated rows scored 391 at the median and 5,783 at p99. Each takes 2 µs on a modelled
Cortex-A55, and may be a read from the disk under a 512 MB cap.

## What says that a candidate is a hit
I dumped the candidates within three errors of the limit, with their true scores, for 400 queries each of eight kinds, and fitted
a logistic model to each kind. On the seven that have candidates to speak of, the log of the odds fell by 2.3 to 2.6 for each standard
error past the limit, and mostly by 0.5 to 0.9 for each e-fold of the query's candidates. So a margin loses about as many hits
whatever it costs, and the costly queries are the place to narrow it.

Scattered queries, rows scored in the last pass for a loss of 0.004, mean / p99:

| Candidates are chosen by | Rows |
| --- | ---: |
| standard errors past the limit | 613 / 3,127 |
| … and how many candidates the query has | 356 / 961 |
| … and the mean distance of the candidate's block | 340 / 923 |
| … and the size of its error | 307 / 807 |
| … and the mean of both estimates, for a row that was met twice | 325 / 947 |

Only the count pays well. Averaging two estimates saved 14% in a simulation of the whole rule, and lost 0.0007 more. It needs a hash table of all the candidates, so it was not built.
Nor was a finer query: its rounding errs by 4% of its length, and the signs by 60%.
A large error counts against a candidate, so they now go in the order of their estimates, and not of their lower bounds.

## The rule
A margin that only falls with the count is unsafe. Among thousands of near-ties every hit lies right at the limit, and a margin of 0.9
would lose 18% of them. But the hits so far show how far under the limit hits lie, and so what share a margin would miss. That is the *risk*.
A search risks one hit rather than score 2,500 rows. It never risks over 0.6% of its hits, or 3% in a long ranked scan, or any in an index of up to 2,048 rows.

Long scans lose far less than they risk. With a cap of 4%, the costliest 15% of each kind lost at most 0.5%. My guess is that this is because they meet most hits twice.

`search_bench`, 2M rows with spilled copies, the first 400 queries of each kind:

| Kind | Scored before, p50 / p99 | After | Recall before | After |
| --- | ---: | ---: | ---: | ---: |
| scattered (generated) | 391 / 5,783 | 274 / 2,755 | 0.9758 | 0.9730 |
| held-out (generated) | 54 / 279 | 49 / 201 | 0.9902 | 0.9902 |
| mean of five texts | 741 / 2,030 | 398 / 957 | 0.9825 | 0.9812 |
| the start of a word | 103 / 2,972 | 91 / 1,092 | 0.9755 | 0.9750 |
| new photos | 121 / 484 | 103 / 298 | 0.9955 | 0.9955 |

The constants were chosen on these same queries. The scattered p99 is still about 2,000 under [today's stop rule](witnesses.md). Halving it again would take a second bit in the leaves.
