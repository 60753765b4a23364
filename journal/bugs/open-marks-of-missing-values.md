# Recall is low where a huge value marks missing readings

**Found by** an independent test of apps.

**How it shows.** If −9999 stands for 30% of 64 readings that are otherwise near 1, ordinary queries get a recall of 0.89 under l2 and 0.90 under dot.

**Cause.** Distances fall into steps, one for each count of marks that differ. The tenth place lies within a step, whose members differ by about a ten-thousandth of their distance.
The encoder sizes a code by that distance. The region's recall check gives at most five more bits, and stops sooner if a bit doesn't halve the loss.

**What was tried.** Finer codes mend it, but only once each record has an anchor of its own. These figures are for 5,850 such records under l2, with every code scored.

| Extra bits | 0 | 2 | 5 | 7 | 9 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Recall | 0.849 | 0.877 | 0.916 | 0.989 | 0.999 |
| Bits a value | 11.3 | 13.3 | 14.3 | 20.0 | 22.0 |
| Anchors | 7 | 7 | 7 | 5,857 | 5,857 |

Letting the check go on to seven bits was not done. Each anchor takes memory on a tablet, and 2M of them haven't been tried. Every region at which the check has given up would also be downloaded again after an upgrade, whether or not the bits helped.
The lead is to try the finest codes on the check's sample first, and to use them only in a region's first import.

**Test.** `tests/faults/recall/marks_of_missing_values_lose_recall.py` is expected to fail.
