# Filters that pass about one record in a hundred

## The problem
A block's codes are interleaved, so one match costs all of its 832 bytes. Under a random filter of 1% on 2M rows, a hard query measured every leaf (7 MB),
tested every row (8.5 MB) and scanned a seventh of the blocks (17 MB), all for 20,000 matches. Under 0.1% it still read 19 MB for 2,000.

## Options
Only the first was built. The others' figures are estimates.

| Option | MB at 1% | Catch |
| --- | ---: | --- |
| **Score the matches' full codes, in the order of their rows** | 8 | the codes must be in memory |
| A one-bit code for each row, found by its row | 3 | 100 MB or more, which a full tablet lacks |
| Blocks with each code in one piece, and a map from rows to them | 9 | a new format, and a third more computing in every scan |
| Screen the matches by their full codes' top planes | 8 | saves computing alone, which is a quarter of the time on x86 |

A search starts by rank, since an easy query ends sooner that way. In each round it compares its budget with one pass over all the rows, and with scoring
the matches. Under a cap that leaves the codes on the disk it never scores them all, since that would be thousands of reads. So a filtered answer can
depend on the cap, and a search under such a cap gains nothing.

## Measured
Scattered queries on 2M generated rows, under a random filter of 1%. `search_bench --filters random:1`, 400 queries.

| Design | MB, p50 / p99 | Recall |
| --- | ---: | ---: |
| the leaves alone, under the earlier stop rule | 35.5 / 35.9 | 0.9890 |
| … or the matches, once the budget costs more | 7.7 / 9.3 | 0.9895 |
| the same under [today's rule](witnesses.md) | 9.4 / 14.9 | 0.9895 |
| **… once it costs two sevenths as much, for up to 30,000 matches** | 7.8 / 8.3 | 0.9895 |

Today's budgets start small and grow, so in the third row the slowest searches paid for both ways. Changing over sooner costs the queries that would just have finished by rank.

Bytes flatter this design. On four busy Xeon cores the median went from 8.4 to 2.3 ms between the first two rows, and for fault notes from 7.1 to 3.9, in one run each.
A modelled Cortex-A55 is bound by computing, and takes 14 ms. [Screening the matches](screening-matches.md) later cut that.

## The bitmap
Working out the matches took 0.9 ms on one modelled core. Its shards are now jobs for the search's threads, and a thread keeps the bitmap's memory.
Testing rows against it was a fifth of a search at 10% there, because an in-order core waited for one word after another. Prefetching a block's sixteen words made it an eighth.

## What failed
A filter by topic fills fewer blocks than a random one, so one pass over all the rows is cheaper than the search assumes. "Sample how a filter's matches lie before ranking for long"
measured that, and the next commit removed it. Held-out queries opened a third as many leaves at the median, and read as many bytes. The slowest searches under a filter by
cluster still read 60 MB, since they end in that pass.
