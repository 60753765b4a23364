# Queries for a weak trait stopped too soon

## How it showed

Each of 100,000 rows was a subject, a third or more of one of 2,000 traits, and noise. Queries for a trait, with a little of some subject, got 0.61 to 0.93 under [the new stop rule](../witnesses.md). No release had that rule.

## Cause

Leaves form around subjects, and are narrow, so nothing unscanned seems plausible. A trait's 50 rows lie anywhere. A scan meets one in every few thousand codes, so it often has no late witness by the time that it may stop.

## Fix

Among up to 600,000 rows, a doubtful query scans 200,000 codes, as it did in 0.2.0. The old signs of doubt, rivals and weak guidance, still left 0.66 for queries with half a subject.
Scanning 25,000 codes after any late witness only raised that to 0.71. So a query is also doubtful if it is unlike the members of every near leaf. Six such sets now meet 0.98 or more of what an exhaustive scan does.

## Test

`a_query_for_a_weak_trait_finds_it_under_every_subject`.

## What is left

The slack helps only where it scans most of the index. Such data was not measured past 250,000 rows, with this rule or with 0.2.0's, and a trait that is too rare for a residual list is likely to be missed in a large index.
