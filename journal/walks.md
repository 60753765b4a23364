# A walk along links

## Problem

In 0.2.0 a typed query on 2M texts read about 20 MB. A prototype in C++ had the same recall for 3.5 to 4 MB, with links made from each row's residual. The
[first links](links.md) were followed once, and scored by full codes. These are followed from row to row by one-bit estimates.

Residual lists were built at the same time, and brought the scan to under 8 MB. So the walk had to beat those, and it didn't.

## What was built

The commit "Try links between rows, and a walk along them" has it, and the next one removes it. It was a trial inside `search_bench`, with fixed budgets, and with the links in
huge pages on the heap. Nothing was stored, and it was not tried on other data, under a memory cap or in the A55 model.

- **Links.** A row takes its 96 nearest codes, and the 48 rows that are nearest to what is left of it once its neighbours' mean is projected out. Nearest first, it picks each that is
  nearer to it than to any earlier pick. The picks lead to the row, and the row leads to the first six. Copies hang under the earliest, in a tree. That gave 17.5 links a row, of which 2.7 came from the residual.
- **Lines.** Each row has one cache line: its signs around one of 512 centres, three factors, and the place of its links. A lane of a leaf's block can't serve, since it is spread over 13 lines.
- **The walk.** A short scan's candidates are the starts. Each round follows the links of the best estimates, about 2,000 in all. Threads divide the rows between them, so the answer doesn't depend on their number.

Two ordinary searches for each row took 2.5 ms. Searching for 4,096 rows at once, leaf by leaf, took 0.45 ms, or about 900 CPU seconds for the region. It also held all the rows in 776 MB.

## Against residual lists

These are misspelt notes, the worst kind for the walk, at a recall of 0.970 in every row. The runs were in turn on a loaded machine, so only the ratios count. The scan's bytes are counted,
and the walk's are worked out from its lines and links.

| Design | More room | Work | MB | p50 on one core, ms | p50 on four |
| --- | --- | --- | --- | --- | --- |
| Residual lists | | 80,000 codes | 7.7 | 1.74 to 1.94 | 0.89 to 1.14 |
| 8.6 links a row, in place of the lists | about 80 MB | 8,000 codes and 24,000 lines | 3.8 | 1.81 to 1.95, and once 2.78 | 1.50 to 1.52 |
| All the links, beside the lists | 222 MB | 8,000 codes and 14,000 lines | 3.4 | 1.23 to 1.27 | 1.06 to 1.38 |

On one core the last row's p99 was 2.0 to 2.2 ms, against 2.3 to 2.4 in the runs beside it. Links are much better for short queries: two letters got 0.981 from 8,000 codes and 8,000 lines, and 0.967 from 80,000 codes.

I had taken bytes for time. A loop that does nothing else loads a random line in 14 ns, and a line of a block in 8. A line also has to be found, marked and queued, where a block's 16 codes
share that work. The walk took 55 to 60 ns a line, after one pass of tuning. At 14 ns, the second row would take about 0.9 ms, and a scan at its own limit about 1.0.

Room decided it. A full tablet has 50 MB of disk to spare. Each MB more in its cache evicts a MB of payloads, and past 85 MB it evicts codes. Only a tablet with a bundle would have had links at all.
They may be worth another try on a device with more memory and slow loads, where bytes do count.

## Smaller links

Recall after 8,000 codes of primary leaves and 16,000 lines:

| Links | MB with the lines | Two letters | Misspelt note |
| --- | --- | --- | --- |
| all | 222 | 0.983 | 0.967 |
| six near picks and the residual's, one way only | 174 | 0.977 | 0.962 |
| at most 11 from each row | 183 | 0.972 | 0.964 |
| at most 8, which would fit in a line with 320 signs | 170 | 0.968 | 0.959 |

The residual's links alone got 0.887, after a scan that still had spilled copies. I had expected the scan to make the near ones needless.

Links that vote for their targets' blocks need no lines. With 24,000 codes of the most voted blocks, misspelt notes got 0.961 for about 4 MB, which takes the lists about 5.6. No weighting of the votes did better.
That is too little for 900 CPU seconds.

## Four short copies

The prototype's rival was four copies of each row, in 192 signs after PCA. I modelled the short codes in NumPy, and didn't build them. These are the rows to rerank, among each query's 2,000 or so
nearest, to keep 99.6% of the top ten:

| Signs | Median | p99 |
| --- | --- | --- |
| 384, as today | 113 | 468 |
| 256 after PCA | 192 | 760 |
| 192 after PCA | 358 | 1,193 |
| 384 bits: two each for the first 128 components, and one for the next 128 | 76 | 364 |

The first 192 components hold 85% of a residual's variance, but only 76% of a typed query's. A rerank takes about as long as a whole block, so by my estimate the slowest queries would lose what the shorter
blocks save, and more once codes are on the disk. The last row is a small gain that needs a stored matrix.
