# Odd records that came a few at a time lost recall

## Problem

The [batch check](batch-check.md) looks at records that were written together. Odd records that came among many others showed in no batch, and got a recall of 0.79. A rollback or a repair that encoded
them again took their finer codes away too, for 0.78 and 0.76, as it saw them in other batches or in none.

## What was built

Records of one kind gather in space, whenever they arrive, and the encoder has already decoded their cell. So [it finds them itself](../docs/codes.md#odd-records), and every path that encodes gets that.

Recall of 50 hard queries, with every code scored, for odd records beside 9,000 ordinary ones of 320 dimensions. The ordinary codes stayed within a byte of 250.

| Odd records | In writes of | The batch check alone | The encoder alone |
| --- | ---: | ---: | ---: |
| Dot, 110 that eight directions dominate | 3 | 0.892 | 0.988 |
| Dot, 1,500 of those | 25 | 0.840 | 0.972 |
| Cosine, a shell of 20 clusters, shifted by 10 | 10 | 0.944 | 0.996 |
| l2, a featureless shell of 600, shifted by 1 | 10 | 0.884 | 1.000 |
| The same | 600 | 0.990 | 0.946 |
| l2, shifted by 0.5 | 10 | 0.896 | 0.964 |

On 40,000 real texts a code took 329 to 330 bytes before and after, under each metric. On 30,000 real photos codes grew by 0.2% under dot, and not at all otherwise. In one run on a busy machine, encoding those texts in bulk under cosine went from 67 to 80
microseconds a record, and adding one to its cell from 2.8 to 3.1 ms. The batch check, which cosine and dot now do without, took 6 to 300 microseconds a record.

## What failed

- **More bits alone, for shells.** One write of 2,000 got 0.952. Keeping each code's distance from the shell's centre, which takes no bytes, made that 0.984.
- **Trying only islands,** which a gap parts from all else. A shell that was shifted by 0.5 under l2 touches other records, and got 0.860.
- **Removing the batch check.** The fifth row shows why it stays under l2. The likely cause is the members that stray into other cells, where too few meet to show a shell.

Two ideas were dropped untried. Running the batch check on a cell would read originals from all over the store. Bounding a long record's error by its group's median length would waste bits wherever lengths vary.

## What is left

Under l2, a shell that overlaps other records, falls into many cells and comes a few records at a time shows nowhere. 300 such records in a region of 31 cells got 0.928, where they got 0.902.
`a_shell_that_trickles_into_many_cells_under_l2_keeps_recall` is expected to fail.
