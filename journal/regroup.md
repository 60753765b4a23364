# When leaves are regrouped, and at what cost

## When

In the first year in fast motion, p50 tripled by week 39 and recovered in week 40. That was the week in
which a third of the rows had changed, the trigger for a regroup. A row on a new topic goes to whichever
wide leaf happens to be nearest, so its topic lies all over the index until the centres move.

500,000 rows with the year's drift, on the index alone. Codes scanned at the median by 500 queries of
that week, one run each:

| Regroup at | Week 13 | Week 26 | Week 39 | Week 52 | Written in the year | Processor |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a third changed | 7,100 | 21,600 | 155,600 | 74,800 | 959 MB | 32 s |
| **a tenth** | 4,800 | 4,800 | 25,000 | 5,800 | 965 MB | 80 s |
| built afresh | 6,400 | 6,500 | 50,200 | | | |

I expected the earlier trigger to wear the flash, and had sketched a partial regroup of the worn leaves
only. It costs no bytes: a regroup drops the dead rows and the garbage that sweeps and compaction would
have had to copy. It also beats a fresh build, since each regroup goes on from the last one's centres.

Two cleverer triggers fell on paper. Counting splits sees nothing, because the wide leaves absorb 4% more
rows without one. Comparing a newcomer's distance with its leaf's spread sees little, for the same reason.

## At what cost

Once placement estimated every leaf, three routed rounds took 345 processor seconds on 2M text vectors,
where they had taken 86. But a leaf's rows nearly all stay among the centres around it, and one batched
product compares them with those. Only a row that fits none of them is routed, which is what finds a
small topic's leaf. The last round still routes every row, so that a search for a row finds it.

| Early rounds | Neighbours | Misfit at | Processor, s | Mean squared distance | Recall | Codes scanned, p50 / p99 |
| ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 2, routed | | | 345 | | 0.970 | 9,400 / 16,700 |
| 4 | 192 | 3 | 127 | 0.537 | 0.967 | 11,800 / 20,600 |
| 8 | 192 | 3 | 156 | 0.534 | 0.968 | 11,200 / 19,500 |
| 6 | 768 | 3 | 189 | 0.530 | 0.968 | 11,100 / 18,200 |
| 4 | 192 | 1.5 | 199 | 0.531 | 0.969 | 11,000 / 20,100 |

The first row looked better, and I took that for the price of the shortcut. It was a slip: the early rounds
had begun to count second copies, and so made leaves of 138 codes, not 218. A query visited 68 of them, not
52, and was no quicker. Chosen: 5 rounds, 384 neighbours, and a misfit at 2, which on the drifted set scanned a sixth
less than at 3.

## Resuming

A regroup lives in memory and starts again after a restart. Saving the centres after each round would keep
the cheap part, and the last round's members would have to be saved too. It was not built: a full tablet
regroups about four times a year, for minutes, and searches meanwhile use the old leaves at full recall.
