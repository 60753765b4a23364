# Trying to win back a first download's time

## Problem

[Residual lists](residual-lists.md) made a full tablet's first download 22 to 38% slower. On a busy Xeon VM its indexing took 192 processor seconds: about 44 for storing the records, 20 for the rough rounds,
42 for the last round, 55 for choosing the lists, 20 for writing leaves and lists, and 8 for calibration.

## Trials

The figures are from one profile before and one after, of `cellsync fleet --preset short --memory-mb 0`. All three changes were in the second, so each gain is read off its own functions and phase.

| Change | Before, processor seconds | After | Kept |
| --- | ---: | ---: | --- |
| The last round measures only leaves whose bounds beat a known leaf, and ranks none. | about 42 | about 36 | yes |
| A first download's loose leaves aren't arranged, since searches scan them whole. | about 5 | 0 | yes |
| A residual's 150 largest values vote on two-bit directions, in bit-sliced counters. | about 40 | about 55 | no |

Votes should need a third of the sign scan's instructions. I wrote them as plain loops over words, and the compiled code is full of gathers. Intrinsics were not tried.
The trial is the commit "Choose residual lists by the votes of a residual's largest values".

With all three, no kind of query lost more than 0.0023 of recall on six sets, and the codes scanned were about the same. That was under the stop rule of the time. With the two that were kept and the
release's stop rule, only generated data was checked: a full tablet had 0.975, and 0.961 to 0.963 for its 100 scattered queries.

## The miss

**The time is not won back.** The two changes save about 6% by those profiles, and no pair of whole runs on an idle machine has confirmed that. Scanning sign codes takes about 45 seconds. By my count of instructions
it needs about 40 cycles a block, and it took about twice that on those shared cores. So a large gain needs fewer scans.

**Seeding was not improved.** It took 57 and 54 processor seconds there, before and after. A bundle's records get loose leaves that its hint then replaces at once. Leaving those out was not tried.
