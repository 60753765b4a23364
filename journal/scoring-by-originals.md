# Scoring captures by their originals

[Captures lost recall](bugs/captures-had-no-trial.md) on data for which a region gets finer codes. A tablet keeps their originals anyway.

## Which originals to read

| Option | Verdict |
| --- | --- |
| A trial on the tablet | It would encode all captures again whenever the data changes, and 13 bits aren't enough for every kind. |
| Search for more hits, and score them all again | No number is enough for weak directions, and a greater `k` slows the search of the region too. |
| Read every capture that is a hit | Scores would be exact, but a plain index would read ten pages that aren't cached in every search. Only a search with `text` does this, since words move the ranks. |
| **Read those whose range of distances meets another candidate's** | Chosen. The reranker goes by the upper ends, as it does for outlines, so one search finds them all. |

These are the mean reads for 100 queries among 5,000 captures on 250 topics in 384 dimensions, from `a_usual_search_reads_few_originals`. The counts weren't taken on real embeddings, and nothing was timed.

| Hits | Cosine | l2 | Dot |
| ---: | ---: | ---: | ---: |
| 1 | 0.05 | 0.04 | 0.02 |
| 10 | 1.3 | 1.1 | 1.0 |
| 100 | 54 | 50 | 47 |

A later page asks for the earlier ones again, so it reads as a search of that depth does. Copies have one code, and take one read. A query can tie with every record, as the origin does with unit vectors under l2, so a round reads at most 32,768, the likeliest first.

The stated error of a distance is about right in 384 dimensions. In 64 it can be 1.4 times too small, which the margin of four covers. It leaves out the rounding of points, so records that float32 can hardly rank may stay in the order of their codes.

The four spare bits of a capture stay. Without them each range would be 16 times as wide, so most hits would be read, and they are all that a search has while the log can't be read.

## Finding an original with no lock

The table of writes knows where each lies, but it is behind a lock that upkeep holds at a low priority. Trying that lock would make an answer depend on what else is running. The index's format has no room for a place, and compaction changes places.

So a view has sorted runs of keys and places. A flush or a compaction adds a run, runs of like length are merged, and all are made again once half of their entries are dead. That takes 24 to 48 bytes a capture, and one sort at an open.
A search that overlaps a compaction may read from the new file at an old place. The entry's checksum and number reveal that, and the capture keeps its code's score in that one search.
