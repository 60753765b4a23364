# Searching all regions

## Problem

No call searched the whole corpus. A client's loop over 300 regions made 300 requests. It also thrashed: a node kept replicas for only 2 GiB of records, about two
full regions, so each region's search evicted the replica that the one before had started.

## What travels between nodes

None of these options was timed. They differ in what they get right.

| Option | Outcome |
| --- | --- |
| One request for each region, by the existing route | Every region searches until it has its own best ten, however far it is from the query. |
| One request for each node, which returns a finished page | It is wrong for `group_by` on lists. A node drops B for sharing an item with A, and then A loses to another node's hit. B should have been a hit. |
| One request for each node and round (chosen) | A round is a plain top-k search, and the top k of a union is among the parts' top k. Only `group_by` takes a second round. |

A node sends the client's body, the vector of any `like`, the round's `k` and the settled groups. So `like`, `group_by` and `after` needed almost no code of their own.

`text` is refused. Relevance depends on counts of words over all the searched records, and on whether any record has a mistyped code exactly. Those would need a survey of every node first.

A share counts as a job, with no deadline while its node is fit and has it in hand. Cold regions may rightly take a minute, and a deadline would only move that work to the asking node.

## Which replicas a node keeps

Least-recently-used eviction is at its worst under a search of more regions than fit. So a region never takes the place of another in the same search. The limit rose to 96 GiB of records,
within three quarters of the disk's room, and 128 replicas. That covers 60 full regions, which is a node's part of 300 once one of six is lost.

## Reading only some cells of a cold region

This is not built. A cold region is still read whole. These trials chose the rule for it.

They ran in NumPy on the `mixed` set: 2M real vectors in 2,000 cells of plain k-means, with exact distances, k of 10, and 100 queries of each of 17 kinds. Codes would lose up to 0.035 more,
so a rule needs 0.985. Each rule reads cells in the order of their centroids' distances, and at least 32,000 records.

- *Depth D* reads D times the records that it took to reach the deepest hit.
- *Margin M* reads each cell whose centroid is farther than the nearest by less than M times the tenth hit's distance. A margin of 2 would be exact.

| Rule | Lowest recall of a kind | Read for a new photo, median | Read for a fault note, median |
| --- | ---: | ---: | ---: |
| 32,000 records | 0.308 | 1.6% | 1.6% |
| Depth 4 | 0.898 | 1.6% | 5.5% |
| Depth 8 | 0.957 | 3.2% | 16% |
| Margin 0.1 | 0.725 | 1.6% | 1.7% |
| Margin 0.2 | 0.969 | 1.6% | 51% |
| Margin 0.3 | 0.998 | 2.2% | 95% |
| Depth 4 and margin 0.2 | 0.984 | 2.1% | 66% |
| Depth 8 and margin 0.2 | 0.993 | 3.2% | 80% |

Depth alone was the first guess, and it fails typed queries, whose hits come in far-apart cells. Margin 0.3 also had 0.999 or more for every kind of `text-e5` and `photos`.
With it a photo reads about 25 MB of 1.1 GB, and 6% at the 95th percentile. A typed query still reads nearly everything: these cells can't serve it at this recall.

Filters and other values of `k` were not tried. The margin doesn't hold under dot, and sparse queries don't follow centroids, so both must read all cells. So must a region whose centroids are lost,
and every search must read cell 0, where records go meanwhile.

## A region whose publish hangs

A time limit on each region would leave out cold regions that are only slow. So a search goes by what the publisher has seen: a publish that was stuck, or that the store has failed.
The first search may therefore wait until that is seen. A stall at first ended by a timer, which failed: repeats of a hung call keep waking a publish, so it is not found stuck again.

## The fields of such a search

| Field | Across regions |
| --- | --- |
| `regions` | An empty list, or a region that doesn't exist, gets 400 |
| `like` | It needs its record's `region`, unless only one region is searched. That record is read before the regions are searched |
| `group_by` | A value gets one hit in all. If a region is written between the search's rounds, `versions` has the earliest version searched |
| `after` | `regions` must stay the same between pages |
| `text` | It gets 400, since each region weighs words by its own records. A filter's `match` finds words and codes in all regions |
