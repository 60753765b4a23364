# Records on a new topic were missed until the next rebuild

## How it showed

A settled index of 100,000 rows in Gaussian clusters took 8,000 rows on new topics, 500 at a time. Queries on those topics got a recall of
0.50 to 0.87, while the status estimated 1.0. MiniLM's vectors of fault notes, added to 100,000 passages, got 0.86.

## Cause

A new row joined its nearest leaf however far away that was, and the leaf's variance stayed as it had been. The stop rule weighs a leaf by
that variance, so it saw nothing plausible and stopped at about 3,000 codes. A topic's rows lay in dozens of such leaves.

## Fix

A row that doesn't fit its nearest leaf is a *stray*, and goes to a loose leaf. Every search scans the loose leaves whole, outside its budget.
Once they hold 8,192 rows and a 128th of the index, it is rebuilt. The leaves' bytes are as they were.

An older release's strays can't be told from its other rows. So an index that one has changed since its last rebuild is scanned whole when it
opens, and upkeep rebuilds it. A trailing byte after the leaves' totals says which kind an index is, and another does so in a hint.

The estimate of recall is withheld once a 32nd of the rows are newer than its trials, and upkeep then runs them again.

A rebuild puts the strays back in ordinary leaves, which [needed a rule of its own](small-topics-after-a-rebuild.md).

## What else I tried or considered

- **Widening the leaf's variance.** I didn't build it: a leaf's rank is its distance plus a share of its variance, so that would rank it lower.
- **A test of distance alone** was my first fix, and mended the inputs above. It failed where the old leaves are wide, because each mixes many small
  topics or the clusters are diffuse. Anything fits such a leaf: 0.925 and 0.890. So a row is also a stray if seven more leaves are within 6% as near.
- **Leaves made in bulk** were scanned only by queries within their radius. One batch of 5,000 notes and questions got 0.958 on the questions.
  They are now loose in the same sense, and the search's code for radii is gone.

| Added, and to what | Old | New | Codes scanned at the median, old and new |
| --- | --- | --- | --- |
| 8,000 in topics of 15 to 1,000, to 100,000 | 0.50 to 0.87 | 0.98 or more | 3,000 and 10,000 |
| 14,000 of those, to 1,000,000 | 0.73 to 0.84 | 0.98 or more | 3,000 and 17,000 |
| 5,000 fault notes and other typed texts, to 100,000 passages | 0.86 at worst | 0.99 or more | 2,000 and 7,000 |

## Tests

`drift.rs` among the index's search tests, and `rows_that_an_older_release_added_are_scanned_whole_until_a_rebuild`.

## Cost

Each search scans the strays: up to 16,000 more codes on a full tablet, where a hard query scans 215,000. Few ordinary rows are strays: under 5% of
9,000 passages that were added to 100,000 like them, measured with a limit of 1.3 times the mean where it is now 1.2. A full tablet whose changes are
all on new topics is rebuilt after 16,000 of them, where it was after 200,000. An upgrade costs one rebuild, during which searches scan everything.
A stray has no spilled copy, so the disk holds no more. Nothing more crosses the link.
