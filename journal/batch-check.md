# Finding odd records that are a small share of their region

## Problem

Only the check of a whole region knew of [probes](#the-probes). It ran once a sixteenth of the region was new, and its sample of 2,048 missed a kind that was under a 64th.
When it did see one, every record got more bits, and every tablet downloaded the region again. In tests, 110 new records that eight directions dominate got a recall of 0.78, 990 that came
in writes of 30 got 0.62, and a shell of 1,000 in an import of 67,000 got 0.94.

## What was built

**Under cosine, a code within 0.35 of its anchor keeps its distance from it,** by the moves that l2 had. That takes no bytes and no check. Means of 100 records of a shell that is shifted by 10:

| Shell | In one write: before, after | In writes of five: before, after |
| --- | --- | --- |
| 150 records | 0.911, 0.986 | 0.909, 0.970 |
| 600 | 0.943, 0.993 | 0.936, 0.975 |
| Six clusters of 100 | 0.950, 0.957 | 0.941, 0.982 |

Real text takes 328.9 bytes where it took 328.8, and five kinds of query are within 0.001 of before. Clusters of radius 0.3 keep their size and their near queries' recall. Their far queries
go from 0.987 to 0.983, and they take a sixth longer to encode.

**Each version's new records are checked in batches,** and the odd ones alone get more bits. The three cases above get 0.96, 0.97 and 0.99, with three, four and two more bits. A shell that is a tenth
of one write goes from 0.92 to 0.99. Nothing new is stored: a code carries its own width, and a batch is a range of serial numbers. If a region is encoded anew, all of it is checked again.

Processor milliseconds on 20,000 real texts under cosine, in three runs on a busy machine. The codec was optimised, and the publisher was not, so the shares are low for a release build.

| | Without the check | With it |
| --- | --- | --- |
| The import | 8,150 to 8,380 | 8,210 to 8,730 |
| Ten writes of 20 | 1,720 to 1,760 | 1,650 to 1,770 |
| Five writes of 100 | 1,190 to 1,240 | 1,420 to 1,480 |
| One write of 500 | 310 to 350 | 400 to 410 |

The codes took the same bytes, under l2 too. By itself the look costs 40 microseconds a record in a batch of 100, and 300 in one of 1,024, where encoding in bulk costs 80. That is why a large write has only an
eighth of each batch looked at first, for about 6. A full region's import was not timed.

## What failed

- **The moves for every cosine code.** Random directions on real text fell from 0.975 to 0.970, which a full tablet can't spare.
- **The moves only where an anchor's points measure as thin.** Writes of five got 0.930, since the first codes are made before a shell shows.
- **Every kind of probe in a batch.** Negated records and crowded dimensions are about a region's best hits. In a batch of two kinds they fired by chance, and gave 500 ordinary records a bit.
- **The region's measure of thickness.** A shell of 7 to 20 clusters passed it, and got 0.94. The clusters lie at different distances from their mean, but the best hits are all in the nearest one. Raising
  the limit from 0.8 to 1.0 found a third of the shell. Measuring between neighbours finds it all. It raised no false alarm in 720 batches of 256 and 180 of 1,024 ordinary records. In batches of 40
  and 100 texts under l2 it raised one in 50, which costs a measurement.
- **One window for a write and the small ones before it.** The earlier records hid 110 odd ones. The write is now looked at alone first.
- **Looking at a sample first in every write.** Upserts are numbered in the order of their ids' hashes, so a shell is scattered over its write.

## Since then

Records that came a few at a time showed in no batch, and got a recall of 0.79. [The encoder now finds them](odd-records-in-the-encoder.md), and this check runs only under l2.

## The probes

Some queries see far smaller gaps between scores than a record does when it is the query. So the recall check looks at a sample of 2,048 originals,
and adds 128 made-up queries, or *probes*, for each weakness that the sample shows. Real text under cosine gets none.

| The sample shows | The probes are | Their loss's weight |
| --- | --- | ---: |
| A *shell*: records that are all about as far from one centre, as unit vectors are after a shift | its records, drawn 16 times nearer to that centre | 2 |
| Records that are shifted from the origin, or have no common direction | means of 16 records | 0.8 |
| Negated records whose best hits crowd together, as among sparse vectors | those negated records | 1 |
| Dimensions whose highest or lowest values crowd together | one to three of those dimensions | 1 |
| Under dot, a few directions that make up nine tenths of most records | records without those directions | 2 |
