# Loading a plain index in bulk

Adding 2M text vectors to a plain index took 571 s, against a minute for the cloud's import. An import sees all
its vectors at once and sorts them into cells. A plain index gets them as they come, and each add must be
searchable at the promised recall when it returns, also when a burst of near-duplicates is spread over many calls.

Times are for calls of 10,000 and eight threads, on a machine with more work than cores, so processor seconds
are the better guide.

| Step | 400,000: wall, processor | 2M: wall, processor |
| --- | --- | --- |
| a full search for each vector's neighbours, 2,048 at a time | 60 s, 133 s | 571 s |
| a search of three leaves; whole calls at a time; leaves merged and split in parallel | 15 s, 48 s | 156 s, 578 s |
| neighbours from the leaves that the vector will join; even groups | 12 s, 38 s | 99 s, 415 s |

**The neighbours needn't be the nearest.** A code only has to know how crowded its place is, and what matters most
is a near-duplicate, which was given the same leaves. One-bit estimates in those leaves find it with no scoring.

**A wrong guess: that the scan was the cost.** With the scan cut to three leaves, 2M still took twice as long for
each vector as 400,000 did. Routing estimates every leaf, and ran twice: for the neighbours, and to place the record.
It now runs once. Routing to a few branches only would be quicker still, but a record that is placed without seeing
every leaf may never be found.

**Old codes were surveyed for nothing.** Any old code near a new point was checked for being too coarse, which on
text was nearly all of them. Now only a point that itself needs a fine code casts suspicion on its neighbours.

Two other designs were dropped on paper.

| Design | Why not |
| --- | --- |
| Only log large adds, search the log exactly, and build as the cloud does once they stop | The first search after a load would read 3 GB. |
| Give each call leaves of its own, and merge them as they double | Near-duplicates in different calls never meet, so their codes are too coarse until the merge. |

**The aim of a minute was missed.** The last figure is with the files in memory. On a disk that others were writing to,
the same load took 215 s. At 2M, routing is the largest cost, and it grows with the index. The next thing to try is to
route a whole call at once, as one matrix product.

What is left on one thread is the log, the key table and storing blobs: about 12 µs a vector.

A load ends with leaves that have only ever been split, and a hasty rule. Searches are right but slower until upkeep
has regrouped, for which a plain index gets every core.
