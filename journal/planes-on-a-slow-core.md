# Planes on a slow core

Times are [the model's](../docs/arm-model.md), in ms for a p99 query on four Cortex-A55 cores beside a sync. The table of today's figures is there.

## Where the time went

The search was thought to wait for memory. But a generated noisy query took 13.1, of which 9.1 were computing: 490 cycles for eight lines of planes, 280 for a survivor, and 1,850 to plan a line.

| Change, on that query | ms |
| --- | ---: |
| Before | 13.05 |
| [Spreading the risk](spreading-the-planes-risk.md), with 3 MB fewer; estimating four survivors side by side; selecting a line's leaves in vectors; counters of five bits | 11.25 |
| The table on the heap, and planning out of line | 11.09 |
| A slot's leaf in its own cache line; dithered bins; planning at every fourth turn | 11.00 |

By function, the first step took estimating from 1.8 to 1.1 and opening lines from 0.66 to 0.38. Saving computing gains about half as much time, since the rest was hidden behind loads.
One far round, even shares of the branches, and fetching what planning reads then took the start of a word from 15.0 to 14.7.
Pricing a survivor at 3 or 4.5 lines, and not 2, made three kinds of text 0.2 and 0.4 slower.

## Filters

Filters had never been modelled. These are of the generated mean of three.

| How a line learns its matches | 10% | 5% | 1.5% | 10% by cluster |
| --- | ---: | ---: | ---: | ---: |
| Each of its rows is looked up in the bitmap, at 28 cycles | 14.0 | 25.6 | 21.8 | 34.6 |
| The same in three passes, at 8 cycles (commit `e42a6701`) | 13.2 | 20.0 | | |
| **A roster gives each match's slot** | 12.6 | 17.4 | 14.7 | 25.4 |
| The same in three passes | 11.8 | | 14.5 | |

All but the first column include 5 ms for checking a range's column on one core, which has since been shared. At 1.5% the first row scored the matches' full codes, and the roster is quicker from about one row in 128.
A roster takes 2 bytes a row, and 16 for each 64 rows in a row of which a branch has any. That is 4.5 MB if a cell's rows come together, and up to about 20 if all are scattered, which wasn't measured.

## What stands in the way

| For the start of a word, at 14.7 | ms | What would cut it |
| --- | ---: | --- |
| Fetching 15 MB of planes and 4 of survivors | 6.5 | Little is left in the risk. A second rotation would save a quarter, for 96 MB of heap and a reading of every full code. |
| Memory that is idle meanwhile | 1.5 | Every line's survivors miss a page table, and that empties the queue of eight loads. Huge pages would cure it. |
| Scoring 2,100 full codes, at about 4,000 cycles | 2.2 | A bound from a code's top four planes, which should cost a third as much. The screen by half a code is no use here, as it errs more than the one-bit estimate. |
| Choosing them, on one core | 0.9 | Four passes over all candidates for each batch could be one, or be shared. |
| Measuring the leaves | 1.0 | Centroids of four bits would save 0.3, if the 1,000 cycles for each leaf were halved too. |
| Waking helpers, planning rounds, reading hits | 1.4 | |

A noisy query fetches 41 MB, so its roofline alone is over 12. It scores 8,900 codes, and spends 5.9 ms on one core.
A filter on a range checks its whole column of 8 MB in each search, which takes 2.8 ms. Near 15% a filter is at its worst, since a roster then costs as much as it saves.
