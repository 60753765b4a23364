# Bits for each record, and finer codes in slices

## Problem

A region had one mean loss and one number of extra bits. A hard kind of record that was a twentieth of it hid in that mean, and got a recall of 0.87. When the mean did rise, every code was replaced in one version with no pack.
Each tablet then downloaded its region again, with its deletes behind that and room for three copies. Six hundred odd frames were enough to set this off.

## Who chooses the bits

| Option | Why not, or why |
| --- | --- |
| More queries in the region's trial, and bits for each cell | A few queries a cell are too noisy, and enough for 2,048 cells cost a hundred times today's scan. A cell's bits would also have to follow its records through each epoch. Not built. |
| A mean for each group of the encoder | Small cells of a hard kind are pooled with the easy cell beside them, so the mean hides the kind again. Not built. |
| **Each fresh record as a query in its group** | The encoder has those distances already. It needs no state, so imports, single captures, rollbacks and repairs all get it. |

A query is hard if ordinary codes would swap a fifth of its best hits. That is worked out from the gaps between their scores, with no trial encoding. Exact ties don't count, so binary vectors pay nothing.
Settled codes blur the gaps, so they can only raise a doubt. The publisher then reads their originals, and replaces their codes only if the second pass finds them hard. Without that condition, each insert into a region of 0.3.0 whose values lay on a grid cost a second code. Binary vectors therefore cost the cloud up to twenty reads for each insert, and tablets nothing.

**The region's `extra_bits` stay,** for queries behind hidden hits and along weak directions. Their hits lie in all cells, the gaps between those shrink as the whole region grows, and a group of 500 has weak directions by chance.
That trial now runs at every check, and measures the real codes before it encodes a sample. Its loop of one bit after another, `corrected_loss`, and the check that an unchanged import brought forward are gone.

Wrong guesses, by the recall of 150 or 400 marked records that came one at a time among easy ones:

| Rule | l2, 150 | Dot, 400 |
| --- | ---: | ---: |
| The share of swaps among all twenty hits | 0.959 | |
| The worst share among the first few | 0.958 | |
| Also coarse codes far down the list whose error reaches the tenth hit | 0.971 | 0.938 |
| And no slack of 3 before an original is read | 0.980 | 0.981 |

The first two missed that a marked record can tie with the whole crowd of easy ones, at a rank of several hundred. The slack was meant to spare resends, and spared under a third of them.

## How finer codes travel

A *recoding* is a pass over the catalog. Its place is an optional field of the snapshot, and each slice is an empty version that the region's writer logs. So the log's format is unchanged, and 0.5.0 reads all of it.
A node of 0.5.0 that publishes drops the field. The next check then finds the need again, but an operator's request would be gone, so that is refused beside such a node.

| Order of the pass | Why not, or why |
| --- | --- |
| By cell | It reads the fewest codes, but each weekly epoch would lose its place. |
| By serial number | It reads originals in order, but a patch moves an old code to the end, so the pass might never get there. |
| **By the hash of the id** | Nothing changes it, and the place says what is left. A slice costs the cloud what as many upserts do. |

While a pass is under way, settled codes are judged by the bits that they had. Otherwise each insert would find its whole cell too coarse, and the region would go out with no pace at all.
A rollback keeps the codes that slices have brought, and encodes the records that it brings back again.

The pace is 4 MiB a day, so that three days and a slice take nine minutes at 200 kbps. A full region then takes eight months.

## When slices are too slow

At first every large region was paced, on the guess that recall would rise with the share that was done. [It doesn't](bugs/paced-codes-left-recall-low.md): the errors of a few coarse codes fill the top ten, and recall was 0.26 with 93% done.

Three things are wanted: each version has a recall of 0.95, a tablet answers from whole versions, and a delete waits for no large download. Say that version V needs new codes for most of its records, which are B bytes.
By the first, V has them. By the second, a tablet has them all before it applies a delete that follows V. So that delete waits for B bytes, which is eleven hours for 2M records. No order or pace keeps all three, and a wrong answer is worse than a wait.

An independent reader found that this holds for confirmed upserts and deletes alone. An import could wait behind its slices. And a region that `--recode` finds too coarse has low recall throughout its download anyway, so sending it at once only blocks deletes.

But bits are taken at a loss of 0.025, or 0.035, and the promise allows 0.05. A region that merely grows is caught in between, where all three hold. So the trial now measures the real codes whenever a pass is under way, and ends the pass in that very version if a kind of query that finer codes would serve loses over 0.045.

| Option | Why not, or why |
| --- | --- |
| Pace by what tablets have fetched | The slowest tablet is away for three days and may then fetch 12 MiB, which is the calendar's pace. Leaving it behind makes its deletes wait, and the others have low recall meanwhile. |
| At once if no tablet holds the region | It mends only a region that nobody uses yet. The measure covers that case too. |
| The records that matter first | Along weak directions or behind hidden hits, all do. It works for a rare hard kind, which no trial sees, so an operator's request replaces those codes in its first version. |
| A search that marks coarse codes down | True hits among them are then lost, so recall is about the share that is done. Tablets of 0.5.0 would not do it. |
| Slices with no pause | They need no room for a second copy, but a sync that ends among them has low recall, and deletes wait as long. |
| Deletes ahead of every long download | It gives up whole versions, as [a trial for full disks](bugs/open-growth-stops-deletes.md) showed. |
| Refining codes in place | It costs a fifth of the bytes, but needs a new format. |
| **Slices only while recall holds** | It adds one comparison to the trial, and removes the passes that a rollback began again. |

None of the losing options was built. One shortfall keeps its pace: the one that the first trial after an upgrade finds. It is as old as the codes, and many regions of 0.4.0 have it, so a whole fleet would download them within weeks and unasked.
The status gives that recall and names `--recode`, with which the operator chooses the day. A doubling sends it at once, as in 0.5.0.

## What it costs

These are a tablet's first download in bytes a record, from one run each on a real node. Runs of one build differ by up to four bytes, as each collection has its own rotation.

| Data | 0.5.0: bytes, recall | Now: bytes, recall |
| --- | --- | --- |
| 60,000 real texts | 431.4, 0.997 | 431.6, 0.997 |
| 20,000 of them under l2 | 428.9 to 433.0, 0.993 to 0.997 | 431.5 to 432.4, 0.996 |
| The same by upserts of 2,000 | 495.6, 0.999 | 495.9, 0.999 |
| 20,000 in clusters | 407.7, 0.991 | 407.8, 0.994 |
| 10,000 binary vectors | 180.0, 0.999 | 180.0, 0.999 |
| Marks in one record of 100, under l2 | 97.5, 0.925 | 99.2, 0.997 |
| Marks in one of 20, under dot | 123.8, 0.914 | 102.4, 0.998 |
| Ten directions that are 1,000 times weaker | 499.8, 0.161 | 861.2, 0.975 |

On a busy machine, in a debug build, the import of the texts took 19 to 25 s of processor time in place of 17, and the upserts 55 s in place of 39. The trial at every check is the likely cause.

A cloud of 0.5.0 with 47,700 texts was upgraded under a tablet of 0.5.0. That cost the tablet 138 bytes, and 8,300 upserts through two checks cost 436 bytes each. Asked to encode that region again,
the cloud replaced about an eighth of the codes in its first slice, probably because the region had grown around them.

## What is left

- Weak directions in under a thousand records, or in a small kind that only a filter picks out, are not tried.
- A hard kind is tried only with its own records as queries, and with no hidden hits.
- Codes that new neighbours have made too coarse are replaced at once, with no pace. That is a cell at most for each write to it, and only while they get clearly finer.
