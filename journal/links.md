# Links between rows

## Problem

A hard query scans over 100,000 codes, at the speed of memory, and each doubling only halves its misses. The rows that it misses are about another
topic, and share just a word with it. Such a row is usually near one that the scan did find.

## Which links

NumPy, 2M text. After a scan of 40,000 codes, the links of the best 96 rows were followed. Share of true neighbours met:

| Links of a row | Word | Fault note | Misspelt note | Rows scored |
| --- | --- | --- | --- | --- |
| none | 0.943 | 0.957 | 0.935 | |
| its 16 nearest | 0.981 | 0.984 | 0.966 | 850 |
| 4 nearest, and 12 that have it nearest | 0.986 | 0.991 | 0.973 | 900 |
| 2 nearest, and 8 that have it nearest | 0.983 | 0.988 | 0.970 | 590 |
| as the third row, but found among its 24 nearest leaves only | 0.980 | 0.986 | 0.967 | 930 |
| … among 8 | 0.973 | 0.980 | 0.962 | 940 |

Reversed links are the better ones, because the rows that are hard to find are outliers, and nobody's nearest. Cheap links lose much of the gain,
because the useful ones lead out of a row's own leaves.

## In the product

148ca98 has ten links a row, in three bytes each, made by a short search for every row. dd03e87 removed it. One core of a busy machine, so only the
ratios count:

| Scan, and rows followed | Word | Fault note | Misspelt note | Median time |
| --- | --- | --- | --- | --- |
| 110,000, 10 | 0.981 | 0.977 | 0.967 | 932 µs |
| 55,000, 55 | 0.979 | 0.975 | 0.961 | 625 µs |
| 30,000, 42 | 0.971 | 0.968 | 0.941 | 386 µs |

I had expected three to five times, as for words. But the ceiling must serve the hardest kind, and a misspelt note's neighbours are not near each
other. There links halve the scan, and scoring what they lead to gives part of that back.

| Cost | |
| --- | --- |
| Cache and disk | 60 MB, on a tablet whose 1 GB is already full; and 60 MB more while they are made |
| Making them | 550 processor seconds at each rebuild, where all of the leaves take under 50. With searches of 2,048 codes it was 220, for 0.01 less recall. |
| New rows | They have none until the next rebuild, so a query about them needs the old budget, and so does any filter. That took two stop rules. |
| Calibration | Residual trials became easy, since their neighbours are all linked to each other. It chose 28,000 codes, and misspelt notes got 0.939. |

The last decided it: with links I had no trial that predicts a hard query's recall. They are the only design found that comes near half of SymphonyQG's
time on one core, so they are worth another try if the cloud ships them and a harder trial is found. [That try](walks.md) lost too.

## More copies instead

Misses in a thousand at 40,000 codes of whole leaves:

| Copies | Word | Fault note | Misspelt note |
| --- | --- | --- | --- |
| one | 127 | 124 | 151 |
| two, the second among the 24 nearest leaves | 71 | 68 | 89 |
| two, among all, with twice the weight on being at right angles | 65 | 67 | 83 |
| three | 49 | 49 | 73 |

A third copy would take 112 MB. The greater weight gained nothing in the product, where blocks are ranked too.
