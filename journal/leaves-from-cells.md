# Leaves from cells

## Problem

Release 0.4.0 still built what 0.3.0's search had read: residual lists, a centroid for each block, and an order within each leaf. No search read them. It also brought its 10,767 leaves to the
quality of one k-means over the whole index, with rounds of reassigning. That cost so much that bundles carried [hints](leaf-hints.md), and a first download waited for its rebuild.

A search by [bit planes](bit-planes.md) looks at every row, so a row in the wrong leaf costs only a slightly wider radius. But it measures every centroid, so leaves should be few.

All figures are single runs on 2,020,000 real texts unless they say otherwise. The machine had 32 cores and a load of 100 to 200, so processor seconds are up to twice those of an idle one.

## Options

| Leaves | MB for a fault note, p50 / p99 | Held-out | Three words | Recall of fault notes |
| --- | ---: | ---: | ---: | ---: |
| 0.4.0's: one k-means, 10,767 leaves | 20.8 / 31.2 | 12.5 / 19.6 | 19.1 / 28.7 | 0.994 |
| The same rounds, with leaves of 490 rows | 17.5 / 27.1 | 9.0 / 16.0 | 15.6 / 25.9 | 0.995 |
| **Each cell alone, parts of 128 joined again (chosen)** | 17.8 / 27.4 | 9.1 / 16.5 | 16.0 / 26.2 | 0.995 |
| Each cell alone, parts of 192 | 17.8 / 27.7 | 9.0 / 16.8 | 15.9 / 26.5 | 0.994 |
| The same with no cells: one division into pieces by a sample | 18.7 / 29.1 | 9.1 / 16.9 | 16.5 / 27.4 | 0.995 |

So fewer leaves alone gain 3 MB a query, and the rounds of reassigning are worth 2%. With no payloads, the second row took 86 processor seconds to load and settle, and the third 32.
I had expected to keep the rounds for an index with no cells, but that loses only 5% more.

| Generated vectors, MB at p50 / p99 | 0.4.0's leaves | Chosen |
| --- | ---: | ---: |
| The main job's shape, held-out | 11.4 / 14.1 | 8.0 / 12.1 |
| The same, scattered | 15.6 / 20.3 | 13.0 / 17.5 |
| The same, noisy | 13.9 / 21.6 | 11.1 / 21.8 |
| 500,000 rows in 2,500 tight clusters | 1.45 / 1.49 | 1.38 / 1.42 |

## Tight clusters

A leaf that holds two tight clusters is as wide as the gap between them. So k-means makes small parts, and they are joined only while none widens by much.
Parts of 192 were enough within cells. In an index with one cell, two tests then scanned too much: k-means with about one centroid for each cluster gives some pairs of clusters one between them.
Parts of 128, a second division of any over 192, and judging a tiny part by the largest's width mended both. I didn't try those three apart.

## What it costs now

This loads the records of an index into a new one, in a first download's commits and with the main job's payloads. It leaves out the checking of a bundle's or a download's envelopes.

| | Processor seconds: load, and upkeep | Disk, MB |
| --- | ---: | ---: |
| Before, a first download | 53 and 192 | 1,440 |
| Before, with a hint | 57 and 4 | 1,450 |
| Now, either, in two runs | 56 and 13; 54 and 12 | 1,322 |

**So a bundle is no cheaper, and misses its target of 30.** A hint carried the calibration, which the tablet now runs itself. I had expected the leaves to be most of the load, and they are a fifth.

Removing what no search read accounts for about 110 MB. Of the time that is left, the leaves take about 10 seconds, and calibration 12. Over half of that is the checksums of its exhaustive scans.
Most of the rest is the field index, the word index and the compression of payloads, where no function has over 4%. None of that was changed. Searches are at full speed before the calibration.

## Upgrading

Copying the codes into the new layout at an open would need 120 MB of room. Instead a new list has an odd length, and the others are read where they lie, in ten lines.
An index of 0.4.0 opened in 0.16 s, and its next upkeep took 23 processor seconds with the planes, the rebuild and the calibration. It went from 1,151 MB to 1,036.

## What stays

Strays still go to loose leaves, since one far row stops a tight leaf from being skipped. Routing still places single rows. Rebuilds still follow a tenth of change, since they now cost little more than the purges that they save.
The cost is that a tablet of 0.4.0 gets no hint from a newer node, and rebuilds after a bundle as it does after a download.
