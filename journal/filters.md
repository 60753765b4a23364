# Filters without parsing JSON

## The problem
When the matches lie far from the query, a search tests most of 2M rows. Parsing a payload takes about a microsecond,
and the budget is 5 ms. Fields are not declared, may be unique to each record, and an index with no payloads must
pay nothing.

## Options
Only the first and last were built. The figures of the other two are estimates.

| Option | A query at 2M | Catch |
| --- | --- | --- |
| parse each candidate (`90bb7bf`, replaced in `0ae5099`) | seconds | |
| a dictionary column for each page | 1 ms a field, however few match | 2,000 lookups that miss the cache |
| one sorted table, merged like the keys | by the matches | 16 bytes a value, and large merges |
| an inverted index for each 65,536 rows | 31 lookups, then by the matches | made again, not edited |

Segments won because rows never move. A segment is made from the pages, so growth, purging and repair are one
function, and there is no merge code. A search gets an exact bitmap and an exact count, and chooses its plan by it.

Numbers keep 80 bits: the nearest float, and what an integer has beyond it. With the float alone, nanosecond times
and 64-bit ids would match their neighbours.

## Measured
`storage filter`, 2M text vectors, whole searches on one core, p50 / p99 in ms. Two runs agreed to within 0.4 ms. A
third, straight after a cold open and under heavier load, had p99 up to 13 ms.

| Filter | p50 | p99 |
| --- | --- | --- |
| 0.01%, a string | 0.2 | 0.3 |
| 0.1%, a range of a unique field | 0.6 | 0.8 |
| 0.5%, two fields | 2.0 | 2.2 |
| 1%, a number | 3.7 | 3.8 |
| 10%, a range | 1.3 | 4.9 |
| 10%, a list of 1,000 strings | 3.3 | 7.4 |
| 50%, a boolean | 0.6 | 4.9 |
| 50%, a range | 1.5 | 5.0 |

The list of 1,000 misses the target: its 31,000 lookups come on top of the slowest walks through the leaves.

Two first versions were slow. A range visited each term's postings in turn, and mispredicted a branch for each: 8 to
15 ms for half of 10,000 values. Neighbouring terms' postings are contiguous, so they are now read as one list. A
list searched the whole segment for each value, at a p50 of 5.5 ms, and now gallops from one to the next.

## What was refused
The device wanted the keys of its own captures from this index, to hide them by. Segments are read unchecked, so a
flipped bit could have shown a deleted record. It got one checksummed bit for each id prefix instead.

## Matches that lie far away
The first tests matched at random, or by nearness to one row. A filter on whole clusters is harder, and commoner. With
2% of 2M text vectors matching, a walk through the leaves opened most of them, and still missed the promise. p99 in ms
on one core, and recall:

| Design | 2%, clusters | 5%, clusters | 10%, clusters | 2%, by nearness |
| --- | --- | --- | --- | --- |
| the usual walk, skipping blocks with no match | 12.3, 0.924 | 7.0, 0.944 | 5.9, 0.954 | 15.2, 0.935 |
| far leaves' rows are tested first, and only matching blocks ranked | 9.6, 0.938 | 6.6, 0.954 | 5.0, 0.960 | 9.3, 0.948 |
| test every leaf's rows, then rank the leaves that match | 4.8, 0.989 | 6.2, 0.972 | 7.1, 0.965 | 5.8, 0.986 |
| **test leaves in rough order, scan all that match, stop after 50,000** | 4.4, 0.988 | 4.0, 0.970 | 3.3, 0.962 | 5.2, 0.986 |

I had guessed that better ranking would save time. But a leaf's centre and a block's guide describe the rows that
don't match, so ranking was both the cost and the cause of the misses. Scanning all 40,000 matches takes less time than
finding them. The row test is one gather for 16 rows, once its index is known to fit 32 bits.

A sweep would be slow for matches that lie everywhere, so a search starts as a walk, and changes over when it has met
under 0.6 of the matches that chance predicts. At 0.8, chance itself tripped it, and p99 doubled for random matches.

## Lists, negation, strings' ranges and places

0.1.0's segments hashed strings. A hash can't answer a range or a prefix, and under `$not` a collision would drop a true
match. A whole filtered search has 3 ms, so finding its rows should take well under 1 ms, in about 100 MB. `0d28ea7` replaced
the segments with shards. All times below are for 2M rows on one core of an EPYC (Zen 5) VM, with the caches flushed first.
They are medians, because other work kept the machine's load at 45 to 80.

**Ranges.** I tried four layouts in a throwaway program, on a field that differs in every row. The sizes and times leave
out the dictionary, which all but roaring share.

| Layout | MB | 0.1% match | 10% | 50% | 90% |
| --- | ---: | ---: | ---: | ---: | ---: |
| postings in value order, as in 0.1.0 | 4.1 | 0.03 | 0.13 | 0.37 | 0.61 ms |
| **those, and a bitmap for each 8,192** | 6.1 | 0.05 | 0.17 | 0.29 | 0.40 |
| 16 bit slices of the value's rank | 4.1 | 0.38 | 0.38 | 0.40 | 0.36 |
| a roaring bitmap for each of 1,024 buckets | 4.3 | 0.01 | 0.30 | 1.36 | 6.47 |

I had expected the bitmaps to win by more: this processor sets three bits a nanosecond. They stay because they halve the
bytes that a wide range reads, and a frequent value needs a bitmap anyway. Bit slices read all 4 MB for one asset, and can't
hold a list. Cumulative bitmaps would need only two reads, but are wrong as soon as a row has two values.

**Places.** The first two are from the same program, on flat 16-bit coordinates, which flatters them. The third is the
real code, with its 0.13 ms of fixed cost, on places of which half are in towns.

| Layout | MB | 2 km | 20 km | 100 km |
| --- | ---: | ---: | ---: | ---: |
| test every row | 8 | 1.80 | 1.87 | 1.76 ms |
| a Z-order curve, searched for the circle's cells | 20 | 0.18 | 0.73 | 2.57 |
| **a ball tree on the unit sphere** | 19 | 0.19 | 0.32 | 0.93 |

The curve needs a binary search for each of hundreds of cells, in each shard, and its cells don't adapt to towns. In three
dimensions a circle is one comparison of squared distances, with no case for a pole or the date line.

**Exact, without storing every string.** Whole notes would take more than all the rest. So a rare key is cut off four bytes
after it is unique, as in SuRF, and the payload decides the few comparisons that those bytes can't. Places near a circle's
edge go the same way. I first meant to keep a superset and let the check of each hit remove the extras. But
`{"$not": {"asset": X}}` near X's own records would then have had false matches at the very top of every search.

**Long lists of values** are the weak case, because each value is looked up in each of 31 shards. 1,000 assets took 10 to
16 ms until `f1909a8` gave each column a Bloom filter, for 8 MB, and now take 2.2 ms. That is still a miss. One dictionary
for the whole index would end it, but needs merges. I did not cache selections: it would help only this case, only when it
is repeated on one snapshot, and readers would need a lock.

**Under a memory cap** the field index is on the disk, which I noticed only when a first run took 9 ms for one asset.
Reading ahead a whole column would thrash under a tight cap. Fetching just the needed pages (`ec02e9a`) did little, since the
tables that name those pages, and the lengths between sections, still faulted one by one. `8f23ffc` fetches in three waves.
With about 40 MB of page cache, starting cold:

| Filter | Faulting | Three waves |
| --- | ---: | ---: |
| one asset | 3.1 | 0.8 ms |
| a day | 9.2 | 1.3 |
| half of the days | 7.9 | 1.5 |
| within 2 km | 21.2 | 3.7 |
| within 100 km | 17.9 | 7.4 |
| 1,000 assets | 4.1 | 11.2 |

**Upgrading.** Old segments lack lists, so they are wrong even for old filters, and records with only lists have none. So
they are not read at all. A shard's header has a checksum, and rows with no readable shard are filtered by their payloads,
which also serves the last few rows and a damaged header. Indexing 2M records again takes 6 processor seconds.

**A list's order** is by key. Row order would be free, but a record gets a new row when it is patched, and a capture moves
from one index to another, so pages would repeat and skip records.
