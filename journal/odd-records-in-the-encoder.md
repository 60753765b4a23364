# Odd records that came a few at a time lost recall

## Problem

The [batch check](batch-check.md) looks at records that were written together. Odd records that came among many others showed in no batch, and got a recall of 0.79. A rollback or a repair that encoded
them again took their finer codes away too, for 0.78 and 0.76, as it saw them in other batches or in none.

## What was built

Records of one kind gather in space, whenever they arrive, and the encoder has already decoded their cell. So [it finds them itself](#the-two-kinds), and every path that encodes gets that.

- **Under dot,** it takes the directions of the group's 32 longest records out of a sample of the others. No code may have more error than suits neighbours that are 2.8 times the usual rest apart.
  So a record that a few huge directions dominate gets up to eight more bits, even if it is the first of its kind.
- **Under cosine and l2,** it tries the whole group, and clusters of 32 or more around the fresh points, for a thin shell whose centre is not the origin. A member's code keeps its distance from
  that centre, and gets up to three more bits, the more the thinner the shell is.

Under l2, a shell that overlaps other records may fall into so many cells that none shows it. So there the publisher also looks at the new records of every version that has 32 or more, in batches of 1,024.
Smaller writes are looked at together, in windows of the latest 64, 256 and 1,024 records, each whenever half of it is new. A shell with 32 records in a batch is measured with its own probes, and gets another bit while it loses over 0.035, up to five with the region's own.
In a write of over 32,768 records, or of most of its region, only every eighth record is looked at first, so a shell needs 256.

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

## Shells that trickle into many cells

Under l2, a shell that overlaps other records, falls into many cells and comes ten records at a time showed nowhere. The batch check did look at small writes together, but only at every 1,024th record, which
300 records never reached. It now looks at the latest 64, 256 and 1,024 records whenever half of such a window is new. A find in a short window only calls for the long one. That raises fewer false
alarms, and measures the shell's loss among all its recent members, where a few alone would seem to lose nothing.

| 300 such records, in a region of 31 cells | Recall |
| --- | ---: |
| Ten at a time, before | 0.928 |
| Ten at a time, with the windows | 0.986 |
| Ten among every 30 new records | 0.976 |
| Twenty among every 1,000 | 0.940 |

On 30,720 real texts and as many photos under l2, none of 118 long windows raised an alarm, so no code grew. Three of 1,918 windows of 64 did. In one run on a busy machine, the three windows together cost small
writes 1.1 ms of processor time for each text and 0.7 for each photo, of which the single window had cost about a third. The other metrics pay nothing.

Bounding a code's error by the gaps among its own nearest neighbours was not tried. Those gaps are ordinary in a shell. Only a query near the centre, where no record lies, sees the small ones.

## What is left

The last row has under 32 members in any window, and `a_shell_that_is_one_in_fifty_of_the_new_records_under_l2_keeps_recall` was expected to fail. A longer window, which was not tried, would only move that limit.
[Rules that need no detection](scattered-shells.md) were tried later, and mended it.

## The two kinds

The sample misses a kind of record that makes up under a 64th of its region. So the encoder looks for two such kinds in each group, and gives finer codes to them alone.

- Under dot, a record that a few huge directions dominate gets up to eight more bits.
- Under cosine and l2, a member of a shell of 32 or more keeps its distance from the shell's centre, and gets up to three more bits.
