# Queries for a weak trait stopped too soon

## How it showed

Each of 100,000 rows was a subject, a third or more of one of 2,000 traits, and noise. Queries for a trait, with a little of some subject, got 0.61 to 0.93 under [the new stop rule](../witnesses.md). No release had that rule.

## Cause

Leaves form around subjects, and are narrow, so nothing unscanned seems plausible. A trait's 50 rows lie anywhere. A scan meets one in every few thousand codes, so it often has no late witness by the time that it may stop.

## Two rounds of slack

A doubtful query gets slack, as it did in 0.2.0. The old signs of doubt, rivals and weak guidance, still left 0.66 for queries with half a subject.
Scanning 25,000 codes after any late witness only raised that to 0.71. So a query is also doubtful if it is unlike the members of every near leaf. Six such sets now meet 0.98 or more of what an exhaustive scan does.

My first slack was 200,000 codes, and ended between 600,000 and 1.5M rows. Larger sets then showed that to be too little. These are true recalls, of the worst kind that had 0.95 before:

| Rows | 0.2.0's rule | The first slack | The second |
| ---: | ---: | ---: | ---: |
| 500,000 | 0.960 | 0.862 | 0.986 |
| 1M | 0.992 | 0.921 | 0.975 |
| 2M | 0.991 | 0.900 | 0.98 |

The set of 500,000 got only 0.917 from 270,000 codes, so doubtful queries scan such an index whole.
Foreign queries now have slack at any size. That took photos of new things from 31,000 codes at p99 to 280,000, until it also asked for a guidance under 0.4. At 0.55 they pay again, and at 0.25 the traits are missed,
so that threshold has little room. Generated and text queries among 2M pay nothing.

## The cause that slack hid

A new set of 700,000 rows then got 0.922, where 0.2.0 got 0.983 from as many codes. So I traced its 233 missed hits: 31 were in no opened leaf, 188 in an unscanned block, none was dropped by its estimate, and 14 lost
in the rerank. Of the 219 that were never scanned, 206 had no second copy. A residual list is four times as wide as those leaves, and ranking rewards width, so lists took 174,000 of the 240,000 codes.

## Fix

1. **Slack past the ceiling ranks by mean distance alone.** At a fixed 240,000 codes, that gained 0.08 to 0.20 on each of eight sets.
2. **A lost query scans six times what its latest hit took,** since no fixed budget finds hits that lie anywhere. Four times gave 0.964 at worst, and eight 0.982.
3. **More queries count as lost.** One wide leaf had kept a query from being foreign, so hits are now also compared with the median block. A hit far past the calibrated ceiling counts too, and so do weak hits in an easy index.

A row is a subject, plus a trait and noise of the lengths below. Each cell is the worst of four kinds of query, which have up to 0.9 as much of a subject as a row has of its trait.
A kind has 100 to 300 queries. The last four sets were made after the constants were fixed.

| Rows, dimensions | Trait, noise | 0.2.0 | Before | Now |
| --- | --- | ---: | ---: | ---: |
| 700,000, 96 | 0.45, 0.35 | 0.983 | 0.922 | 0.985 |
| 700,000, 384 | 0.45, 0.35 | 0.985 | 0.643 | 0.991 |
| 2M, 96 | 0.45, 0.35 | 0.853 | 0.925 | 0.983 |
| 1M, 128, dot | 0.6, 0.2 | 0.869 | 0.903 | 0.986 |
| 400,000, 192 | 0.55, 0.6 | 0.965 | 0.908 | 0.989 |
| 2M, 128 | 0.55, 0.6 | 0.657 | 0.590 | 0.988 |
| 900,000, 192 | 0.7, 0.9 | 0.781 | 0.782 | 0.989 |
| 850,000, 160, l2 | 0.45, 0.35 | | | 0.994 |
| 650,000, 256, dot | 0.55, 0.6 | | | 0.994 |
| 1.9M, 128 | 0.7, 0.9 | 0.806 | | **0.783** |
| 800,000, 192, subjects of 100 rows | 0.7, 0.9 | 0.849 | | **0.740** |

Most of these queries now scan everything. Among 2M generated or mixed rows, the codes at p50 and p99 didn't move, but those at p99.9 under a filter by topic or cluster rose by up to 45%.
New photos among 100,000 scan 105,000 codes at the median, where they scanned 30,000. In an easy index whose own neighbours have cosines near 0.5, the mean held-out query went from 7,000 codes to 53,000.

## What failed

- **Capping a list's width at the median leaf's.** It gave the first set 0.965, but took the set of 2M from 0.925 to 0.71, and generated held-out queries from 45,000 codes at p99 to 60,000.
- **Counting hits that their leaf or list hardly led to.** One typed query in a hundred looks less led than most queries for a trait.
- **Taking slack back.** With 60,000 codes for rivals, typed text among 300,000 rows kept 0.979, but a trait among 400,000 fell from 0.999 to 0.69.
- **Leaving lists' blocks out of the rule of chance.** Noisy queries on small topics went from 801,000 codes at p99 to 357,000. Text, dot and 700,000 Gaussian rows didn't move, so I left it out.

## Tests

`a_query_for_a_weak_trait_finds_it_under_every_subject`, and `a_rare_weak_trait_is_found_among_many_rows_of_narrow_subjects`. Without the fix, the second gets 0.87 beside 2M other rows, but passes beside 800,000.

## What is left

Where subjects are wide and the index isn't easy, a query for a trait shows the same signs as typed text. Slack for both would multiply the main job's scans by six.
`a_rare_weak_trait_is_found_among_many_rows_of_small_wide_subjects` is expected to fail. A second copy of every row might help, and was not tried.

[Stopping by proof](../stopping-by-proof.md) has since replaced slack, and that test passes.
