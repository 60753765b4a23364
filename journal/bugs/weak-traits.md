# Queries for a weak trait stopped too soon

## How it showed

Each of 100,000 rows was a subject, a third or more of one of 2,000 traits, and noise. Queries for a trait, with a little of some subject, got 0.61 to 0.93 under [the new stop rule](../witnesses.md). No release had that rule.

## Cause

Leaves form around subjects, and are narrow, so nothing unscanned seems plausible. A trait's 50 rows lie anywhere. A scan meets one in every few thousand codes, so it often has no late witness by the time that it may stop.

## Fix

A doubtful query gets [slack](../../docs/search.md#the-stop-rule), as it did in 0.2.0. The old signs of doubt, rivals and weak guidance, still left 0.66 for queries with half a subject.
Scanning 25,000 codes after any late witness only raised that to 0.71. So a query is also doubtful if it is unlike the members of every near leaf. Six such sets now meet 0.98 or more of what an exhaustive scan does.

My first slack was 200,000 codes, and ended between 600,000 and 1.5M rows. Larger sets then showed that to be too little. These are true recalls, of the worst kind that had 0.95 before:

| Rows | 0.2.0's rule | The first slack | Now |
| ---: | ---: | ---: | ---: |
| 500,000 | 0.960 | 0.862 | 0.986 |
| 1M | 0.992 | 0.921 | 0.975 |
| 2M | 0.991 | 0.900 | 0.98 |

The set of 500,000 got only 0.917 from 270,000 codes, so doubtful queries scan such an index whole.
Foreign queries now have slack at any size. That took photos of new things from 31,000 codes at p99 to 280,000, until it also asked for a guidance under 0.4. At 0.55 they pay again, and at 0.25 the traits are missed,
so that threshold has little room. Generated and text queries among 2M pay nothing.

## Test

`a_query_for_a_weak_trait_finds_it_under_every_subject`.

## What is left

One set's queries are doubtful but not foreign, since its leaves are wide. At 60,000 rows it meets 0.79 without slack, and past 1.8M rows it would get none. It was not measured past 500,000 rows, where 0.2.0's rule already gave three of its four kinds under 0.95.
