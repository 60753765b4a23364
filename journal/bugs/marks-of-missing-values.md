# Recall was low where a huge value marks missing readings

**Found by** an independent test of apps.

**How it showed.** If −9999 stands for 30% of 64 readings that are otherwise near 1, ordinary queries get a recall of 0.89 under l2 and 0.90 under dot.

**Cause.** Distances fall into steps, one for each count of marks that differ. The tenth place lies within a step, whose members differ by about a ten-thousandth of their distance.
The encoder sizes a code by that distance. The region's recall check gives at most five more bits, and stops sooner if a bit doesn't halve the loss.

**What was tried.** Finer codes mend it, but only once each record has an anchor of its own. These figures are for 5,850 such records under l2, with every code scored.

| Extra bits | 0 | 2 | 5 | 7 | 9 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Recall | 0.849 | 0.877 | 0.916 | 0.989 | 0.999 |
| Bits a value | 11.3 | 13.3 | 14.3 | 20.0 | 22.0 |
| Anchors | 7 | 7 | 7 | 5,857 | 5,857 |

Letting the check go on to seven bits would make tablets download every region at which it has given up, whether or not the bits helped.

**Fix.** The [trial](../codes.md#a-trial-in-a-regions-first-import) of a region's first import goes up to twelve bits, and takes them only if they mend the loss. A tablet now gets 0.99 under both metrics.

**Cost.** Such records take 21 bits a value, with an anchor each. A tablet with 2M anchors hasn't been tried.

**Tests.** `tests/faults/recall/marks_of_missing_values_lose_recall.py` and `marks_of_missing_values_keep_recall`.
