# How leaves are made and found

## Problem

A probe showed that 16,384 leaves from one k-means, with a second (SOAR) copy of each sign code, scan
a sixth of what plain cells do. But the probe had all the vectors at once. A tablet gets them in 40
commits of whole cells, then a few at a time, has 65 MB of heap, and must keep its recall after every
commit.

## What to scan

NumPy, 2M text, 15,781 leaves, exact routing, the same budget for every query. Codes scanned for a
routing recall of 0.97 and 0.98:

| Variant | Copies a row | 0.97 | 0.98 |
| --- | --- | --- | --- |
| one copy | 1 | 36,600 | 61,900 |
| second copy in the second nearest leaf | 2 | 27,500 | 48,400 |
| SOAR, λ 1, among 8 / among 24 | 2 | 14,700 / 13,400 | 22,700 / 20,300 |
| SOAR, λ 1.5, among 24 | 2 | 13,200 | 20,000 |
| … leaves ranked by distance + 0.25 / 0.5 / 1 × spread | 2 | 12,100 / 12,500 / 14,800 | 18,500 / 18,000 / 22,900 |
| … no second copy for the 15% / 30% / 50% with the worst SOAR loss | 1.85 / 1.7 / 1.5 | 12,800 / 13,300 / 15,600 | 19,700 / 20,300 / 24,700 |
| … no second copy for the 30% nearest their centres | 1.7 | 17,100 | 25,400 |
| three copies | 3 | 11,400 | 16,000 |
| one, two or three by SOAR loss | 2 | 12,800 | 18,800 |

I had guessed that rows near their centre need no second copy. They do; it is rows with no good
second leaf that don't, and a quarter of the copies go for nothing. A third copy saves a fifth of the
scan for 110 MB, which a tablet hasn't got. Chosen: λ 1.5, 0.35 × spread, and a second copy only under
2.15 times the first distance.

Two ways to read fewer bytes a code were worked out on paper and not built. Signs of the top 192
principal components halve the scan, but add 27% of noise, so about 1.7 times the rows to score, and
bring a trained, versioned projection. Scanning half of the bits first and fetching the rest for
survivors saves 40% of the bytes, and spends most of that on scattered reads.

## Routing

Leaves hang from branches of about 128, which are coded just as leaves are. That gives one scan
routine, a blob small enough to rewrite on a split, and local centres, without which the leaves of
a hot topic all get the same signs. It isn't free. Estimating every leaf would lower the cap from
24,000 codes to 22,000, but took 148 µs at the median against about 115. Measuring 380 centres and not 96
changed nothing. Branches of 64 scanned about 5% less and double the centres that every query
measures.

Branches were first ranked with the same allowance for spread as leaves, while rows were placed by
distance alone. One new record in 700 was then missed by a search for its own vector. Both now open
branches by distance, and the three nearest leaves keep that order.

Other tries, all within 5% and so not kept: leaves of 64 rows at 100,000 (30% fewer codes, 60 / 94 µs for
63 / 100); placing rows with twice the routing (4% fewer codes, a quarter more time to regroup); second
copies only in the first 40 leaves (as many codes, in more leaves).

Under dot, a leaf's mean spread hid a few long vectors among many short ones: recall was 0.79 with
log-normal lengths, straight after adds. A leaf now has its greatest radius, is made anew when a
member exceeds it, and the radius counts in the estimates too: 0.97.

Skipping branches turned out to lose records, and every leaf is now estimated: see
[own-vector.md](own-vector.md). [blocks.md](blocks.md) has what made up for the cost, and why leaves grew to 192 rows.

## Building

| State, 2M text, recall about 0.965 | Codes scanned, p50 / p99 |
| --- | --- |
| after the last commit: k-means inside each commit, one copy, hasty rule | 57,000 / 81,000 |
| after a regroup of 3 rounds (130 core-seconds) | 10,500 / 22,600 |
| after 6 rounds (half as long again), at 0.002 less recall | 9,700 / 17,600 |

A regroup finds each row's leaf by the routing that queries use. Batched products over each leaf's
neighbourhood should be three to five times cheaper, but would be a second implementation, and blind
to leaves outside the neighbourhood. Moving rows leaf by leaf on disk was ruled out by arithmetic: one
leaf's rows go to about a hundred others, so every step would rewrite thousands of tails. The rounds
stay in memory instead, and each leaf is written once.

A bulk commit becomes new leaves only where a sample of each fits it as well as the old leaves. A delta
on every topic would otherwise make a few wide leaves that no query ranks. The threshold for trying
rose from 512 rows to 4,096 when batches of captures began to take that path.
