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
