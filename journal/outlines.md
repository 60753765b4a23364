# Outlines

This follows [full codes under a memory cap](codes-under-a-cap.md), and [the profile](where-a-searchs-time-goes.md). [One budget](memory-budget.md) has since replaced the rules for when they begin and go, and a loss now costs only its page.

## Problem

Under a cap of 1 GB, a quarter of the codes were on the disk. Each round of a search needs the worst hit so far, so it waited for the disk two or three times, for 30 to 45 pages. Every wait is also a chance to lose the core.

## The design

An *outline* is a code's header and its top four planes, 206 bytes at 384 dimensions. Its values are the middles of their levels. It is scaled so that what it leaves out is at right angles to the code's residual, and it notes the length of that.
So its estimate has no bias, and an error that is known for each row: about a seventh of a one-bit code's.

A search ranks rows by their outlines' upper bounds, three errors over the estimate, and that gives its limit. Rows whose lower bounds are within the limit are *finalists*. Only they are read, and their scores are those of the full codes.
If the tenth full score then proves to be over the limit, the search is made again without outlines. So an upper bound costs no recall. A lower bound fails one time in 740.

The likely finalists are read first, about 21. The others are read only if the exact limit leaves them a chance, in one search of seven. Those known after the near rounds are asked for by a helper, while the far rounds run.

## What each change gains

A settled tablet of generated vectors answered the same 2,000 searches over HTTP, at 150 a second, on an idle EPYC VM. Each row is one run, in ms. All but the first row have the day's first changes to the planes too.

| | p50 | p99 | Pages, p50 / p99 | p99 from when due | Processor time |
| --- | ---: | ---: | ---: | ---: | ---: |
| b542daee, with the second bit | 2.07 | 4.03 | 32 / 98 | 11.1 | 7.1 |
| Neither a second bit nor outlines | 2.04 | 7.09 | 30 / 182 | 14.8 | 7.0 |
| Outlines of three planes | 1.70 | 4.68 | 41 / 170 | 8.9 | 6.3 |
| Four planes, asked for only at the end | 1.71 | 3.36 | 21 / 54 | 8.7 | 5.6 |
| **Four planes** | **1.51** | **3.27** | 22 / 55 | **6.9** | 5.6 |
| The same at 30 searches a second | 1.78 | 3.22 | 23 / 54 | 5.5 | 6.4 |
| Under 512 MB, with no room for outlines, at 80 a second | 3.42 | 12.7 | 113 / 947 | 20.4 | 10.3 |

| Filter, p50 / p99 of 116 searches | 50% | 10% | 1% | 0.01% |
| --- | ---: | ---: | ---: | ---: |
| b542daee | 2.0 / 3.5 | 2.4 / 4.8 | 3.5 / 5.5 | 1.8 / 2.6 |
| Now | 1.7 / 2.7 | 1.7 / 3.6 | 1.7 / 2.8 | 0.7 / 2.0 |

In the shift change, the worst class's recall was 0.992, and 0.993 before. On 2M real texts it was 0.992 or more for every kind but random directions, which had 0.989. A typical search of those read 19 full codes.

The other changes were measured on a busy Xeon VM, as the typical search's µs in that step.

| Change | Before | After |
| --- | ---: | ---: |
| Checking the column of the filter of 0.01% on four threads | 1,980 | 890 |
| Copying checked columns to the heap instead, 20 MB for the four filters | 890 | 200 |
| Screening 20,000 matches by the heads of their outlines | 2,555 | 1,284 |
| Reading the likely finalists first, as codes read | 36 | 23 |
| Deriving a branch's planes again once a 16th of its leaves have deltas: the scan with those deltas, and before they came | 590 | 160 |
| Reading the key table for an own capture only if the region may have it | 57 | 34 |

A search also watches for its pages for up to 1 ms before it sleeps, so that it keeps its core. Its sleeps fell from 1.7 to 0.3, together with asking early. That was not timed alone.

## What it costs

The heap peaks at 725 MB, where it was 420. Outlines must leave 160 MiB, and they are dropped when a quarter of that has gone. After each open they take a read of all the codes and about two processor seconds, which is less than the second bit took.
Under caps of about 600 to 690 MB the second bit fitted, and outlines don't.

## Letting the kernel take them

At first they were plain heap, and [an app that took 150 MB at once was killed](bugs/sudden-allocation-beside-outlines.md).

| Option, under a cap of 1,000 MB | An app may take at once | p99 | More disk |
| --- | --- | --- | ---: |
| Plain heap, and a look each second | 120 MiB, or up to 275 MB if it has taken none before | 3.3 ms | 0 |
| A margin of a third of the cap, which leaves three planes | 333 MB | 4.7 | 0 |
| No outlines | about 690 MB | 7.1 | 0 |
| A mapped file | the same | not built; each outline would need a checksum | 412 MB, written at each open |
| **`MADV_FREE` (chosen)** | the same, of which 600 was tried | [as with plain heap](where-a-searchs-time-goes.md#the-whole-job-on-an-idle-machine) | 0 |

The first three times are those of the table above. A margin only moves the size that kills, and the disk is over its target already.

A page that the kernel takes turns to zeros, perhaps in the middle of a read. But nothing writes to it again, so a byte that is not zero *after* the read vouches for the whole page. No outline is longer than a page, so a mark at each end is enough.
A missing mark gives up its block of 32,768 rows, which are scored in full until upkeep derives it again. Only a search or a copy looks for a loss, so a tablet that nobody searches doesn't keep reading its codes.
One that was searched [did, beside a process that kept the memory or streamed files](bugs/outlines-derived-again-and-again.md). So a block now waits until it is a minute old.

Three things about the kernel had to be heeded. They come from how it is known to work, and none was seen to go wrong here.

- **It takes the oldest unread pages first,** and those are the outlines. So upkeep reads a byte of each page whenever it touches the kept files, and before it derives a block, which could otherwise push out the next.
  In a shift change the cgroup reached its limit over 1,000 times while the tablet caught up, and `LazyFree` never fell.
- **`MemAvailable` counts them as free.** With no cgroup the codes would seem to fit, and push them out. So the offered bytes are taken off.
- **`khugepaged` makes plain heap of the small pages that it joins.** So a block is closed to it before it is offered.

In another shift change, a second process in the cgroup took 600 MB for two seconds. Nothing was killed, every promise held, and recall was 0.9945. `LazyFree` fell from 407,000 kB to 33,000, and was back after 13 s.
The slowest search took 1.3 s, and until the outlines were back the p99 was 6 to 24 ms.

My first reader looked at the marks only if the outline gave an estimate. One of zeros gives none, so the answers were right, but the loss was never noticed or mended. A test found that.

## Options that were not built

- **More bits beside the planes,** as the second bit was. They would repeat no sign, and so take 320 MB, not 412. But they must be derived again with the planes, and a filter's matches could not find theirs by row.
- **Storing a code's top planes apart.** It takes the same memory, which could be evicted, but it changes the stored format and every reader.
- **No full codes at all.** Scores and near-ties need them.
- **Other ways to read.** `process_madvise` and `io_submit` were no quicker than one `madvise` for each page.

## Wrong guesses

- **That there would be about 15 finalists.** That was modelled with the exact limit known. A limit from upper bounds doubles the window, and gave 36.
- **That deriving planes sooner was harmless.** See [the bug](bugs/planes-doubled-in-a-download.md).
- **That a count of estimates three errors off would test the error.** Under dot with a large offset all queries are alike, so one row counted 180 times. The test now takes the bias, the variance and the worst.
