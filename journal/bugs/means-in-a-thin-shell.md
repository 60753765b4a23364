# Means of shifted unit vectors missed their neighbours

## How it showed

Unit vectors were shifted by a vector of length 3. Under l2, means of 20, 100 and 400 of them got 0.901, 0.815 and 0.673. Under cosine the worst was 0.923.

## Cause

All the records are equally far from their centre, so a query near it ranks by tiny gaps. [Keeping a code's length](codes-too-coarse-for-some-queries.md) helps
only if that centre is the origin.

## Fix

A region's recall check sees whether its sample lies in a thin shell, and then also measures queries near the centre. Under l2 those means get 0.981, 0.978 and 0.965.
My first threshold was 0.5, which missed cosine. The shells measure 0.2 to 0.7, Gaussian clouds 1.1 or more, and two text models 1.0 or more, so it is 0.9.

The check also gave up when one more bit didn't cut the loss by a quarter, which no bit does to a loss near 1. It now goes on while the loss is over 0.25.
That was found by reading, and has no test of its own.

## Tests

`probes_show_what_a_thin_shell_costs_queries_near_its_centre` failed without it.

## Cost

Such a region gets up to four more bits a value, and is encoded again for each. Real text gets none.

## Outliers, several shells, real text and captures

The promise check then found four forms that this missed. The first three hid the shell from a test that took one centre and one variance of 128 records.

| Means of 100, under l2 | Before | After | Bytes a record, before and after |
| --- | ---: | ---: | --- |
| A shell with one outlier in 50 | 0.878 | 0.988 | 531 after |
| Two shells | 0.910 | 0.983 | 502 after |
| A hundred shells | 0.896 | 0.969 | 355 and 452 |
| Shifted real text | 0.940 | 0.971 | 337 and 386 |
| The same, with some records of zeros | 0.928 | 0.962 | 337 and 385 |
| A shell of a tablet's own captures | under 0.95 | 0.981 | 192 more, on disk alone |

- The sample is now 2,048 records, and is clustered at every scale. A shell is the records that are about as far from a cluster's centre as its median one, whatever cluster they
  are in. That leaves outliers out. It also keeps a slice of an ordinary cloud from seeming thin, as its own members alone would.
- Its thickness is taken beside the spacing of its records, since the centres of a few tight clusters are always about equally far from their mean.
- Shifted text is not thin at all: 1.2, where a Gaussian cloud has 1.1. My guess that a better threshold would find it was wrong. It loses to its sharp inner edge. What spares
  unshifted text is that a code has no error along its own point, which then points almost at the centre. So a cloud that lacks that cover is measured with real means of 16. Records
  drawn four times nearer to the centre were tried first, and showed no loss, since each still has its own neighbours.
- Those means count 0.8 times, and unshifted text gets none. A region never gives a bit back, so a noisy measure that ran on every region would in time cost them all one.
- Captures get four spare bits in place of a fifth less error. Scoring doubtful hits from their originals would be exact, but a search would then read the log and need its table's lock.
  A recall check on the tablet would have to encode all its captures again.

`a_thin_shell_is_probed_despite_a_few_outliers` and `captures_in_a_thin_shell_are_ranked_for_a_query_near_its_centre` were expected failures, and pass.
`a_thin_shell_is_probed_among_other_records`, `means_are_probed_once_a_cloud_is_shifted` and `ordinary_data_gets_no_heavy_probes` are new.

A region may now get five more bits, where it got four. Real text is sent in the same bytes as before: 337 a record for MiniLM and 346 for e5, with ids.

## Small shells

An independent tester of recall then made 200 shells of 150 records, each too small a share for the sample. Means of 100 got 0.86.

Such a shell has an anchor at its mean. So under l2 a code now keeps its distance from its anchor, as well as its length, by the same few moves. That needs no sample and no bytes, and gives 0.973.
It also gives shifted real text 0.974 to 0.981 with no extra bit, where the probes had been a toss-up between 0.946 and 0.97.

`means_of_small_shells_are_ranked_under_l2` got 0.83 before. Two tests of probes now use shells of clusters, since a plain shell no longer loses enough to show.
Cosine and dot have no such moves, so `a_shell_is_probed_though_it_is_a_small_share_of_its_region` is kept as an expected failure.

**Since then,** [each batch of new records is checked](../batch-check.md), and the test that was expected to fail passes as a test of recall.
