# Groups, pages, similar records and counts

**Problem.** Bursts of frames left 2.7 distinct assets in the top ten. Raising `k` for a second page repeated hits, since a deeper search finds what a shallower one
missed. A downloaded record had no vector to search with, and counting meant listing.

## Where the logic lives

All of it runs above the scan, as rounds of plain searches. The scan, its stop rule and their calibration stay as they are, and a node that has no replica can run the
same rounds over the store. Keeping one hit for each group inside the reranker was weighed and not built. It would read a payload for every row under the limit, and one huge
group puts most of a region there.

## The cursor

| Option | Why not |
| --- | --- |
| An offset | A sync, or a neighbour that only the deeper search finds, shifts the ranks and repeats a hit. |
| The last score and id | A record whose vector changes comes twice, and a missed neighbour is lost for good. Relevances also move with every sync. |
| State on the server | It is lost with a restart or a node, and has to expire. |
| **A hash of each hit and group** (chosen) | It grows, so it has a limit. |

Only the last was built. On 2M texts the first pages of 100 fault notes missed 15 of their 1,000 true neighbours, and the second pages had all 15. On 30 records, where nothing hides
the cost of `next`, a search from Python took 7.8, 7.9 and 12.2 µs, and 6.1, 9.4 and 9.8 µs in release 0.2.0. The busy machine's noise was larger than any difference.

## Measurements

One run each of 100 queries, with `k` = 10, on a 32-core VM whose load was about 55. So the times are rough, and high. They are p50 in ms.
The small set is 2,000 real photo embeddings with 50 frames each, at a cosine of 0.99 to each other. The large one is 2,020,000 real texts, with typed fault notes as queries.
Recall counts a hit only if it is the very record that exact search or exact grouping gives.

| Call | 100,000: Rust / Python / HTTP | Recall | 2M: Rust / Python / HTTP | Recall |
| --- | --- | ---: | --- | ---: |
| A plain search | 0.25 / 0.26 / 0.49 | 0.980 | 1.9 / 2.0 / 4.1 | 0.985 |
| Groups of 50, which are bursts in the small set | 2.5 / 2.5 / 3.5 | 0.973 | 5.9 / 6.0 / 6.2 | 0.988 |
| One group has 95% of the records | 2.9 / 2.9 / 3.2 | 0.975 | 13 / 13 / 15 | 0.988 |
| Five groups in all | 0.86 / 0.87 / 1.1 | 0.984 | 13 / 13 / 15 | 0.984 |
| Twenty groups that follow topics | 6.5 / 6.6 / 5.1 | 0.978 | 7.7 / 7.8 / 10 | 0.978 |
| The fifth page, and the recall of all five | 0.57 / 0.59 / 0.90 | 0.996 | 11 / 11 / 5.6 | 0.983 |
| `like` | 0.10 / 0.11 / 0.36 | 0.980 | 2.8 / 2.9 / 1.2 | 0.991 |
| That record's original as `vector` | 0.09 / 0.10 / 0.33 | 0.983 | 1.5 / 1.5 / 1.5 | 0.993 |

| A count of 2M | Python | HTTP |
| --- | ---: | ---: |
| By a field with 5 values | 0.24 | 0.29 |
| 20 values, under a filter | 1.9 | 1.9 |
| 10,000 values | 16 | 23 |
| 40,400 values | 74 | 73 |

The last two miss or only just meet the aim of 20 ms. Their time is spread over decoding the dictionaries, comparing keys and making the answer. To do much better, values would need numbers that
all the shards share.

## Wrong guesses

- **Sizing the next round by the last one's records per group.** Thirty hits of one group look the same for a burst of 50 as for a group of two million, so a huge group cost a round of
  over 300 records. Counting the filter's matches before and after the exclusion gives the true size. The huge group went from 21 to 13 ms, five groups from 18 to 13, and bursts from 4.3 to 2.5.
  A plain search was a fifth quicker in the second run too, so part of that is noise.
- **A hash table for counts.** I expected an asset's records to lie together. Rows are in the order of cells, so each shard has most of the values, and the table took about a million look-ups.
  That was 160 to 260 ms for 40,400 values. Merging each shard's sorted dictionary into a sorted list takes 73.
- **Adding fields to `Search`.** Its fields are public, so that would break programs that write it as a literal. `SearchRequest` is a new type, and `Search` converts to it.
