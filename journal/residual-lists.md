# Second copies in residual lists

## Problem

Hard queries made the p99. A generated scattered query scanned 333,000 codes, and a typed one 200,000. Nearly all the hits that they met late lay in
leaves about other things. Such a hit matches by its *residual*, the row minus its leaf's centroid. A spilled copy (SOAR) helps only if a nearby leaf
happens to lie that way.

## Method

Each design was built in Rust, and searched at fixed budgets that doubled. A cell is the mean MB that a query reads for a recall of 0.97 after reranking, or of 0.965 on
generated data. It counts ranking, opening, scanning, and 700 bytes a rerank. There are 1,000 queries a kind, and 500 on e5. The codes alone allow about 0.985, so
the curves are flat there: two rebuilds of one design differ by up to 20% in a cell, and by 4% in the *mean*. That is the geometric mean of eight kinds.
All of this was measured before [whitening](whitening.md).

## Designs

| 2M text | Leaves, MB | Held-out | Mean of five | Fault note | Misspelt | Word start | Mean |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| spilled copies, 0.88 a row (0.2.0) | about 230 | 1.7 | 5.1 | 9.0 | 13.1 | 19.4 | 6.2 |
| residual lists of 224, for the 75% longest residuals | 223 | 1.7 | 6.2 | 7.7 | 7.8 | 7.2 | 4.5 |
| … longest as a share of the row's distance from the mean of all | 223 | 1.4 | 5.8 | 6.5 | 8.5 | 6.8 | 4.3 |
| … as many copies, but none, one or two a row, by what is left of its residual (chosen) | 222 | 1.4 | 6.3 | 3.6 | 6.1 | 5.7 | 3.8 |
| … with one copy a row on average | 254 | 1.5 | 5.5 | 3.1 | 5.2 | 3.7 | 3.1 |

The last row is better still on text. It gains nothing on generated data, and a full tablet has no room for it within 1.3 GB.

| Other data | Spilled copies | Chosen |
| --- | ---: | ---: |
| generated 2M, scattered | 14.7 | 5.0 |
| generated, noisy / held-out / mean of three | 3.2 / 1.2 / 2.0 | 1.3 / 1.2 / 2.2 |
| mixed 2M, word start / fault note / new photo | 20.4 / 8.5 / 1.1 | 6.3 / 5.2 / 1.4 |
| e5, 500,000 rows, mean / worst kind | 6.3 / 12.3 | 6.3 / 10.3 |
| 100,000 photos, new scenes, for 0.98 | 0.60 | 0.55 |
| text with every other row deleted, at once, mean | 6.8 | 3.7, after the inserts below |
| text whose rows each come twice, mean | not run | 3.9 |
| text whose true hits were all deleted and inserted again, mean | not run | 2.8 |

The last figure flatters inserts, since an opened leaf's delta is always scanned.

Spilled copies suit data with no shared traits, so I also made up seven such sets of 700,000 or 2M rows: tight clusters, small topics, log-normal lengths under dot, and Gaussians of 12 to 32 dimensions.
With the lists and the [new stop rule](witnesses.md) together, the least recall is 0.967, where it was 0.980. Most queries scan less. But noisy ones more often end in a scan of everything: on 20 dimensions their median
went from 290,000 codes to 1,100,000, and under dot their p99 from 200,000 to 740,000.

The first comes from the lists' wide blocks, which the rule of chance weighs at face value. Leaving those out brought that median to 190,000, for 0.003 of recall. It is not in the code, since random directions rely on that rule
and I didn't check them. It changed nothing under dot, whose cause I didn't find.

## What it costs

- Every query ranks 18,000 leaves and lists where it ranked 11,000, which is 0.4 MB more. Means of several rows need a tenth to a fifth more bytes.
- Generated data had 0.54 spilled copies a row, so its leaves grow by about 30 MB. Those of text shrink a little. A hint grows from 33 to 37 MB.
- A rebuild of 2M rows takes about 130 processor seconds against about 90, both on a busy machine and in single runs. The index's heap then peaks at 56 MB.
- Following a hint took up to 2 s more. Taking signs sixteen at a time, and not copying the residuals, then cut it from 9.1 to 10.3 s down to 5.7 to 6.8 s, in six runs of each.

## What failed

| Trial | Mean on text, against the design that it varies | Note |
| --- | --- | --- |
| a quarter of the directions, each split into four lists by topic | 5.5 against 4.5 | It would have made the training nearly free. |
| lists of 128, or of 330 | 4.5 against 4.3, and 4.2 against 3.8 | |
| copies for the rows that reach farthest along their directions | 6.1 against 4.5 | I was sure of this one. A row that no direction suits is the one that most needs another block. |
| copies for the rows that reach least far | 5.7 against 4.3 | Whole traits then have no list. |
| taking only 0.7 of the centroid from the row | 4.7 against 4.5 | |
| a list's own centroid as its direction | 4.8 against 4.5 | Inserts do this, since no direction is stored. |
| up to four copies a row | 4.0 against 3.7 | |
| no handicap for a row's later copies | 3.7 against 3.8 | e5 needs 7.4 against 6.3, since more rows get none. |
| twice the training | 3.7 against 3.8 | It takes 15 s more. |
| four more rounds of the leaves' own k-means | 4.2 against 4.3 | |
| leaves of about 300 rows, or of about 110 | 4.1 and 3.9 against 3.8 | |
| ranking lists or their blocks a little worse than leaves | within 1% | So both kinds share one ranking. |
| choosing a direction among the best estimate of each lane | 3.9 against 3.8 | It saved under 7 s. |
| 6 branches for each row in a rebuild's last round, and not 20 | not run | It saves 14 s on generated data, and four times as many rows miss their nearest leaf. |

## Four short copies

Four copies of 192 signs after PCA were worked out and not built. They would take about 290 MB. In a NumPy model of text, such codes needed three times the reranks, and 256 signs
1.8 times. Copies past the second buy little even at full width: 2.6 a row, in lists of 448, read 3.1 MB, as two a row do. Generated data has no strong components, so it would lose about half of its variance.

## The error of a second copy's code

A list's rows lie far from its mean: their variance is 0.72 on text and 0.85 on generated data, against 0.55 in a leaf. I expected more reranks, and planned to code each copy from its own
leaf's centroid. At equal recall there are fewer, since fewer codes are scanned: 385 against 467 for misspelt notes, and 855 against 1,132 for scattered queries.

## Older releases

Release 0.2.0 would follow a new hint but drop its lists, and so search leaves with no second copies. New hints therefore have another checksum seed, and that release ignores them and rebuilds.
Its own hints and leaves are used as they are, and a large index then rebuilds them once nothing else is due.
