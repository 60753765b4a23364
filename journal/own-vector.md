# Finding a record by its own vector

## Problem

On 2M generated vectors, 4,400 in a million searches for a stored vector missed it, and on real text 20 in a
million. The fleet's checker caught it. Recall hid it: it is a mean, and these were a tenth of a few answers.

## Causes

Opening twice as many branches, or all of them, on the query's side alone left 8 to 13 misses in 4,500. Dumping the
leaves and ranking them exactly showed why. One row in a thousand was in its 480th nearest leaf or worse.

1. **Placement skipped branches too.** A small topic's leaf is at right angles to every branch's centre, so it hangs
   from any of them: for one row in a hundred, the nearest leaf came after 7,300 others. Such rows went to unrelated
   leaves. A search for one found the topic's real leaf, was content, and stopped.
2. **A centre moves after its rows have chosen it.** A split leaves a few members farther from their new centre than
   from hundreds of others. A bulk commit clusters only among its own rows.
3. **An outlier's leaf can go unmeasured.** It is barely nearer than thousands of others, and its estimate is as
   noisy as theirs. A regroup sorted its leaves into new branches at the end, which drew that noise afresh.

## What was tried

Misses in a million on 2M generated vectors, after upkeep. Each row includes the kept ones above it.

| Change | Missed | Cost |
| --- | ---: | --- |
| none | 4,400 | |
| estimate every leaf, in placement and in queries (kept) | 190 | about 15 µs a query; but p99.9 fell from 1,400,000 codes to 20,000 |
| a leaf notes its farthest doubtful member, and any query that near scans it (87a32c8) | 0 | 46 leaves a query for 9, and over 400 once leaves were larger |
| a split evicts such members instead (kept; a6f4c24 removed the note from split leaves) | 98 | 3,000 to 13,000 rows placed again in a regroup |
| … and scan the 12 nearest leaves, not 4 | 58 | |
| … or measure the best fiftieth, or thirtieth, of all leaves, and scan 8 | 11, 4 | |
| … or measure every leaf within 3, or 4.5, standard errors of the third nearest (3 kept) | 10, 5 | nothing on text |
| a regroup keeps the branches that rows were placed by, and 8 leaves are scanned (kept) | 0 after two regroups, 15 after one | none |
| measure 192 leaves, not 48, and scan up to 24 that tie within 3.5% (kept) | 0 | 8 µs at the median on text, 17 here |

I took the 98 for rows that ranked fifth or sixth, and they were: but scanning more leaves hardly helped, since
their leaves had never been measured. Then I reported zero from an index that had been regrouped twice, where
centres hardly move. A fresh one still missed 30 of 2M: 24 whose leaves' estimates had slipped to between 51st and 134th,
and six whose leaves were 9th to 12th nearest, within 3% of the third. So this is a tail pushed out of sight, not a proof.

Leaves from a bulk commit keep the note until the regroup, because later commits can bring nearer leaves. That took
misses after a first download from 10 in 20,000 to none in 50,000.

A table keyed by some of a vector's signs would not depend on the leaves at all. It was not built: near copies flip
signs, tight clusters fill one bucket, and every insert would write to it.

## What is not guaranteed

A row keeps its leaf while others are made around it. If eight come to be clearly nearer before the next regroup,
the row is found only as any other neighbour is.

[Stopping by proof](stopping-by-proof.md) has since closed that gap.
