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

## A third cheaper, on some data

The upkeep after a first download of 2M records, by `search_bench` on a 32-core EPYC (Zen 5) VM that was shared with other
work. Processor seconds, one run each, and good to about a tenth.

| Step, at first | Text | Generated |
| --- | ---: | ---: |
| five early rounds | 35 | 57, half of it routing 1.4M misfits |
| routing every row in the last | 45 | 40 |
| writing the leaves | 15 | 9 |
| calibrating | 12 | 3 |

Most misfits were none: in a large topic the centres lie closer together than rows lie to them. And I took the last
round's routing for a mere precaution, since a row's first home is nearly always among its flock's neighbours.

| Design | Text: seconds, codes at p50 / p99, recall | Generated |
| --- | --- | --- |
| as it was | 110; 7,500 / 11,700; 0.967 | 112; 2,800 / 8,900; 0.970 |
| the last round among 768 neighbours, routing only where first homes improve | 87; **11,400** / 15,600; 0.968 | 79; 2,700 / 7,200; 0.971 |
| … among 2,048 | 101; 8,900 / 13,800; 0.968 | |
| … among 5,000 | 138; 7,700 / 12,500; 0.968 | |
| routing for as long as either home turns up outside, with 2 checks in early rounds | 94; 8,000 / 12,500; 0.969 | 67; 2,600 / 6,500; 0.971 |
| **… with 4** | 103; 7,500 / 12,400; 0.969 | |
| … with 2, and three early rounds | 86; 8,300 / 14,100; 0.969 | |
| … whose centres overshoot their means by 0.8 | 86; 8,700 / 13,800; 0.970 | |

The guess was wrong about second homes. A good one lies at right angles to the first, so on text it is far from the
flock's centre, and half of the index has to be looked at. The chosen design finds that out flock by flock: it routes
99% of text's rows in the last round, and 18% of the generated ones. With 2 checks, no search for its own vector missed any
of the 2M rows, on either set. What is left on text is mostly routing.

## Under 256 MB

I expected the rounds' scattered reads of records to be the cost. Of 63 GB read under that cap, 56 were calibration's:
each trial scans a sixteenth of the leaves, which don't fit in memory. The regroup itself read 7.5 GB. With 512 trials
in place of 2,048, the whole read 28 GB, and searches scanned no more.

## Sweeping within a commit

After half of 2M text records were removed in one commit, on the same machine. Codes scanned at p50 / p99, and recall:

| State | At random | By topic | The commit's processor seconds |
| --- | --- | --- | ---: |
| dead rows left in, and a hasty rule | 20,500 / 29,300; 0.979 | 21,500 / 185,000; 0.978 | 1 |
| swept, and a hasty rule | 10,700 / 13,200; 0.974 | 7,500 / 26,100; 0.967 | 5 |
| swept, and 512 trials | 6,300 / 12,100; 0.970 | 8,500 / 22,900; 0.964 | 9 |
| swept, and a full calibration | 5,800 / 9,300; 0.966 | 7,300 / 20,900; **0.958** | 12 |
| after all upkeep, with a regroup | 4,400 / 8,500; 0.966 | 6,000 / 12,900; 0.964 | |

The sweep writes 130 MB, which upkeep would have written anyway. The full calibration was dropped for its recall: queries on
deleted topics are harder than any stored row.

## Resuming

A regroup lives in memory and starts again after a restart. Saving the centres after each round would keep
the cheap part, and the last round's members would have to be saved too. It was not built: a full tablet
regroups about four times a year, for minutes, and searches meanwhile use the old leaves at full recall.
