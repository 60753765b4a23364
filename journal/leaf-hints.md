# A new tablet's leaves

## Problem

A new tablet stores 2M records, and then rebuilds and calibrates its leaves. Until that ends, every search scans everything. The targets are
30 processor seconds from a bundle to full speed, and a p99 of 3 ms throughout.

The 36 s that had been reported were to the end of `open`, with no payloads and none of the upkeep. All of it, with payloads, took 137 s.
Every figure here is from real text on a 32-core EPYC VM with a load of 25 to 100, where a thread takes up to twice as long as on a quiet one.

| Step | Processor seconds |
| --- | ---: |
| the records, their compression and the field index | 16 |
| interim leaves for each commit | 28 |
| the rebuild | 74 |
| calibration | 17 |

## From a bundle

| Design | Seconds | Fault notes: recall, codes |
| --- | ---: | --- |
| as it was | 137 | 0.976, 170,000 |
| no hint: cheaper interim leaves, and a rebuild that needn't test its members (kept, for downloads) | 119 | 0.976, 149,000 |
| a hint of each leaf's members; the tablet calibrates | 69, by the sum of its steps | 0.977, 203,000 |
| … with the blocks' order, the stop rule, and interim leaves that are only runs of 192 rows (chosen) | 30 | those of the node, to 0.0001 |

I had expected the leaves to be nearly all of it, and the hint alone to be enough. Calibration and the interim leaves were each a larger
part than following the hint, which takes 7 s. So the stop rule travels too. It holds because the tablet's leaves are the node's, member for member.

The differences in codes are calibration's noise and not the leaves': at one fixed ceiling, the first two have the same recall to 0.002.

Records are named by 8-byte fingerprints, and not by their places in the bundle. That makes the hint 34 MB where 15 would do, on a file
of 1,039 MB. In return it can come from whatever version the node's search replica has, and a bundle of a version stays the same bytes, so that a cut one resumes.

| Who makes it | Why not, or why |
| --- | --- |
| the publisher, after each import | It needs a stored format, its collection and its backup, and goes stale. |
| `cellsync bundle` itself | It needs 1.3 GB of scratch on the operator's machine, and other HTTP clients get nothing. |
| a node, from its search replica, when asked (chosen) | The first bundle of a region waits for that replica. Nothing is stored. |

Release 0.1.0 refuses a bundle with a section of an unknown kind, but ignores bytes after a message's end. So the hint follows an empty list of anchors.

Under a cap of 1 GB, seeding first took 190 s of wall time, because the bundle was read a fault at a time, twice. It is now read ahead, and dropped behind.

## Searches before the leaves are ready

My first plan was to calibrate the interim leaves, so that searches would be both right and quick. They have no spilled copies, and it gains nothing:

| Leaves, ceiling | Fault notes | Misspelt notes | Held-out | Processor ms, a fault note |
| --- | ---: | ---: | ---: | ---: |
| final, calibrated | 0.976 | 0.972 | 0.986 | 2.9 |
| interim, 170,000 | 0.939 | 0.925 | 0.973 | 3.9 |
| interim, 300,000 | 0.963 | 0.956 | 0.988 | 7.3 |
| interim, 500,000 | 0.975 | 0.970 | 0.991 | 11.7 |
| interim, everything | 0.985 | | | 12.8 |

So until the rebuild a search can be right or quick, and not both. Three ways round that were worked out and not built:

| Design | Why not |
| --- | --- |
| a hint in downloads | 34 MB is 23 minutes at 200 kbps, which is longer than the rebuild. On a fast link the tablet would wait for the node's replica instead. |
| a rebuild at each doubling | It doubles the work, and the newest half is always interim. |
| centroids from a first random sample, and each record routed as it comes | Every commit would rewrite every leaf. |

While records are missing, no recall is promised, and a search that loses 7% of what is there loses little beside what isn't. So those searches get a ceiling,
and a large first download rebuilds before it claims its version. A claimed version is then both right and quick. This has two costs. The first sync
returns later, by the time of the rebuild. And for that time, answers that say they are incomplete have a recall of about 0.93 for hard queries, where a full scan has 0.98.

The design that claims at once was replaced in 3446f1d, and bundles without a hint still take it. A download never waits twice: after a restart, or a failed step, it claims its version at once and searches scan everything.

## Deletes

I expected that a stop rule might fail once half of the rows are dead, since nothing retires it. Recall only rises: the same ceiling covers more of what is left.

| Half deleted at random | Word | Misspelt note | Leaves opened |
| --- | ---: | ---: | ---: |
| before | 0.968 | 0.972 | 2,100 |
| at once | 0.975 | 0.979 | 2,800 |
| after a purge | 0.975 | 0.983 | 3,900 |
| after the rebuild and its calibration | 0.963 | 0.971 | 1,800 |

The purge cost 8 s and left searches no quicker, since half-empty leaves must be opened in greater numbers. It is now skipped when a rebuild is due.

## The last move of a centroid

A rebuild used to move each centroid to the mean of its final members, and put back singly any member that this misplaced. That was only 7,800 rows, but
it gave 7,300 of 11,200 leaves a delta, which every search that opens the leaf scans. A leaf now keeps the centroid that its rows chose. That leaves 112 deltas, and recall at
one ceiling is 0.001 to 0.002 higher.

The test that each record is found by its own vector then failed, and I blamed the change. Over 24 other seeds the old rebuild missed 3.7 rows of 28,000 and the new 1.9. The
cause was older: a row chose among 52 measured leaves, and a search of a small index measured 48. With 96, no seed misses any.

## A hint's layout

| Part, in postcard | Content |
| --- | --- |
| changed | how many rows had come or gone since the maker's rebuild |
| fingerprints | 8 bytes a record, rising: the top half of its key and the bottom half of its digest |
| branches | each leaf's centroid, and the primary and second copies of its base and delta as 4-byte positions among the fingerprints. A branch with no primary copy is one of residual lists |
| formats, calibration | the versions of the maker's leaves and calibration, that calibration, and a byte that says that the maker keeps strays apart |

An xxh3-64 with seed 2 follows. Release 0.2.0 uses seed 1, so it ignores a newer hint. Its own hints are still followed.

A tablet ignores a hint that is damaged, lacks a sixteenth or more of the records, or puts records in leaves where a search wouldn't find them.
