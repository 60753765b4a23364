# Screening a filter's matches by half of each code

## The problem
A filter of 1% on 2M records [had its 20,000 matches scored](sparse-filters.md), and was a tablet's slowest filtered search: 2.6 ms at the median and 5.7 at p99, against a target of 3.
It first ranked leaves that it then never used. A modelled Cortex-A55 took 14.3 ms, most of it computing.

## The roofline
Each match lies in a page of its own. A C loop that only prefetches and touches 20,000 rising places in a mapped file of 680 MB took this long for each, on one core of a virtual Xeon (Ice Lake) with small pages:

| Cache lines read | 1 | 4, or half a code | 7, or a whole code |
| --- | ---: | ---: | ---: |
| ns | 57 | 79 | 110 |
| ns, on a busier machine | 90 | 110 | 138 |

So finding the page costs more than the bytes, and four cores need 0.4 to 0.55 ms for half of every code. One core took about 330 ns for each match, and now takes about 200.

## The choice
Points are rotated at random, so the first half of a residual gives an unbiased estimate of its product with any query, with a known error. Each share bounds its matches at three errors, and scores
twenty of the likeliest. Those give a limit for all the shares, and the matches whose bounds are within it are scored too. No format changed.

These are scattered queries on 2M generated records under a random filter of 1%, by `search_bench`. The machine's other cores were overloaded, so each time is a ratio to the row above in the same run.

| Change | One core, p50 | Four cores, p50 | A55 beside a sync, ms | Recall |
| --- | ---: | ---: | ---: | ---: |
| Before | 6.6 to 7.6 ms | 2.2 to 2.9 ms | 14.3 | 0.9895 |
| Skip the leaves if under a 64th match, and screen with the 16-bit kernel | 0.63, 0.73 | 0.73 | 11.4 | 0.9895 |
| Screen by the top four planes in 8 bits, and pick the likeliest without sorting | 0.80 | about 1 | | 0.9895 |
| Load those planes with a short load | | 0.88 | 9.7 | 0.9895 |

The two changes in the second row were timed together. The leaves were 1.5 of the 7.8 MB that a search read. The last row is a surprise: an AVX-512 masked load waited for a cache line that its mask left out,
and that nothing had prefetched.

A full tablet under its cap was asked the shift change's mix on four cores of that Xeon, three times in turn. The new build also has the fix for helpers that spun in front of their search.
Each cell has only 50 searches, so its p99 is nearly its worst.

| Scattered queries, ms | Before: p50 | p99 | After: p50 | p99 |
| --- | ---: | ---: | ---: | ---: |
| 1% | 3.1, 2.7, 2.7 | 7.5, 4.2, 6.0 | 1.9, 1.8, 1.8 | 6.1, 2.4, 3.0 |
| 0.01% | 0.85, 0.73, 0.76 | 5.5, 1.5, 1.4 | 0.62, 0.57, 0.58 | 1.2, 1.0, 1.4 |
| 10%, which this change doesn't touch | 2.6, 2.2, 2.1 | 6.5, 3.8, 3.5 | 2.2, 2.0, 1.8 | 4.4, 3.2, 3.8 |

A filter of 0.01% gains because its 200 matches are now shared among the cores too. Its profile is flat: waking the helpers, and cold misses in 31 shards.

## What it costs
About one code in 500 is nearer than its bound. On twelve pairs of query and filter on e5 and ten on the mixed set, recall fell by 0.0003 on average and by 0.0013 at most.

| Queries | Share of the matches that are scored, at the median |
| --- | ---: |
| Photos; scattered; typed, under a random filter of 1% | 1%; 2%; 5% |
| Typed, under a filter by topic | 11 to 15% |
| Random directions, or photos under a filter that passes only texts | 32 to 45% |
| Typed, on 500,000 e5 vectors | 60 to 73% |

e5's vectors share a long common direction, which widens the error and tells no records apart. There the screen only breaks even: 1.15 ms against 1.27, with the leaves skipped.

A filter of 2% now changes over to its matches sooner. That raised its recall from 0.980 to 0.988, at about the same median.

## What failed, and what was not built
- **Prefetching each head 16 rows ahead, with no waves,** was a quarter quicker in the C loop for one line, and made no difference to a search.
- **Leaving a bound open where cosine needs exact differences** let through every record of a burst, since those have fine codes. The bound now allows for the rounding.
- **Shares of equal ranges of rows** gave matches that lie together to one thread. Shares now have equal counts. The benchmark's filters are spread out, so that gain was not measured.
- **Keeping a recent filter's one-bit codes on the heap** was not built. It would help only a filter that is repeated.
- **A one-bit code for each row** would still cost a page for each match, as the roofline shows, and 100 MB.

## The targets, and the distance from the roofline
[The A55 model](../docs/arm-model.md#results) has every row. These are its p99 queries beside a sync.

| Kind | Target, ms | Result, ms | Times the roofline |
| --- | ---: | --- | ---: |
| Photos | 8 | 3.2 and 4.0 | 3 to 4 |
| Typed text | 8 | 7.2 for fault notes. **Missed** by the start of a word, at 8.4. | 2.5 to 2.8 |
| Generated queries | 15 | 4.6 and 10.4 | 2.5 to 3.3 |
| Filters of 4 to 50% | 15 | 11.1 to 14.8. The 17.5 once given for 10% was of an earlier index and stop rule. | 2.5 to 2.8 |
| A filter of 2% | 15 | **Missed,** at 16.2. | 4.5 |
| A filter of 1% | 15 | 8.3 and 9.7 | 6.4 |

On x86 the target is a p99 of 3 ms at any selectivity, and a third of 0.2.0's from 1 to 50%. These are three passes of `search_bench --pause-ms 3` with 400 scattered queries, on four cores of the overloaded Xeon.
Its pauses put even the p99 of 200 matches at 1.5 to 2.1 ms, so only the medians tell much. A core's roofline is the 5 GB/s at which the scan's kernel reads, or 100 ns for each screened match.

| Filter | p50, ms | Lowest p99, ms | Read at p50, MB | Roofline, ms |
| --- | ---: | ---: | ---: | ---: |
| 50% | 1.6 to 1.8 | 6.0 | 4.9 | 0.25 |
| 10% | 2.0 to 3.4 | 4.2 | 8.3 | 0.4 |
| 4% | 2.7 to 2.9 | 7.8 | 10.9 | 0.55 |
| 2% | 2.9 to 3.1 | 5.4 | 8.3 | 1.1 |
| 1% | 1.6 to 1.8 | 4.5 | 3.4 | 0.5 |
| 0.1% | 0.7 | 2.7 | 0.5 | 0.05 |
| 0.01% | 0.4 | 1.5 | 0.06 | 0.005 |

So 3 ms is **missed** from 2 to 10% on that machine, and a tablet is at the edge of it for 1%. These runs didn't include 0.2.0. Before this change, an idle machine gave 0.43, 0.39 and 0.57 of its p99 for 50, 10 and 1%,
so the first two **miss** a third. Filters of 2 to 4% are the worst case that is left: a block of 16 codes is read for one match, and the matches are too many to screen quickly.

With no filter, the start of a word reads 3.8 MB at the median. That took 1.6 to 2.1 ms on one core, whose roofline is 0.76, and 0.9 to 1.0 ms on four.
