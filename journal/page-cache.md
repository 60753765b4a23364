# Keeping searches out of the disk

## The problem
A full tablet has about 930 MB of files that searches read, under a cap of 1 GB. One page from the disk takes longer
than a whole search, so p99 holds only if nearly nothing is evicted. All runs are `storage search` on 2M text
vectors, on a machine with a load of 40 to 110, so bytes read are the better guide.

## Huge pages
`search_bench` on one core, p50 / p99 in µs, three runs in turn.

| Pages | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| small | 140 / 396 | 127 / 334 | 138 / 360 |
| huge for leaves | 112 / 308 | 109 / 319 | 120 / 321 |
| huge for records too | 107 / 278 | 131 / 358 | 115 / 307 |

About 15%. Writes give huge pages only if they are 2 MB and aligned, and a commit's are not. `MADV_HUGEPAGE` on the
searches' mapping makes each fault read 4 MB. So upkeep loads cold extents through a short-lived second mapping
(1 ms each), and turns freshly written ones huge with `MADV_COLLAPSE` (up to 14 ms each). Volumes at first stopped
just short of 16 MB, which left an eighth of them in small pages. They now stop just past it.

## What gets evicted
I assumed that the kernel keeps the pages in use. With `MADV_RANDOM` it doesn't: since Linux 6.3 it ignores reads
through such a mapping, and evicts the oldest pages first. Without that advice, each fault reads around itself, 8 MB
on this machine.

Beside commits, under a cap of 1,000 MiB that left about 60 MB to spare:

| Design | Read, a search | p99 |
| --- | --- | --- |
| random advice | 182 KB | 20 ms |
| no advice, so the kernel sees use | 685 KB (7,900 at 950 MiB) | 12 ms |
| random advice, and each commit touches the hot extents (`9a76ba2`) | 21 KB | 6.4 ms |
| touching after every 4 MB of other reads and writes (at 990 MiB) | 31 KB | 14 ms |
| that, and evicting the tables as they are read (`6f7f3d7`) | 0 | 0.36 ms |

The fourth row was a wrong guess: I expected touching to send the key table's pages out first. It didn't. My reading
is that they are promoted too when they fault back in, but I didn't confirm it. What worked was not to reach the cap.
Removals read most of the 40 MB table, so the writer drops it as it goes, and finds a key by interpolation, in one page.

A second, lasting mapping that the kernel would watch was not built: it doubles the resident size that tools report.

## Under 256 MB
| Design | p99 alone | p99 beside commits |
| --- | --- | --- |
| warm the leaves that fit | 6.8 ms | 18 ms |
| warm nothing (`bb884da`) | 8.2 ms | 7.1 ms |

Searches evicted the warmed pages within seconds, and each commit loaded them again. Both runs have searches asking
for their pages in batches. They know when to from the thread's own count of blocks read, which also covers a cold
start and a camera app, where a look at the control group would not.

An eMMC disk is limited by requests, so those were counted next, with `perf record -e block:block_bio_queue`.

| Design | Requests, p50 / p99 | Of up to 8 KB |
| --- | --- | --- |
| as above | 111 / 284 | 85 / 243 |
| pages of slots are marked as used | 92 / 250 | 71 / 221 |
| and candidates come 20 at a time, only those that can still get in; leaves 8 ahead | 72 / 207 | 53 / 170 |

I had expected leaves to be the cost. They are most of the bytes, but records are most of the requests: one for the
slot and one for the record. Dropping record pages after use, so that leaves stay, was worked out and not built: the
leaves alone are larger than the cache, and would miss nearly as often.

That reading was wrong on both counts, as two later tries showed. An index alone under a cap of 205 MB, 1,600 queries, two
runs each, on a shared 32-core EPYC VM:

| Design | Requests at p50 | At p99 |
| --- | --- | --- |
| as above | 77, 78 | 200, 199 |
| every page's slots copied to the heap, which takes 12 MB ("Hold the pages' slots on the heap when memory is short") | 78, 83 | 190, 191 |
| and a record's page dropped 512 records after its use | 71, 70 | 182, 177 |

The slots were mostly cached already, so a record costs little over one request. Dropping records does keep more leaves,
but these queries never repeat, and a technician's do. Neither reaches the 165 that the model of eMMC allows, so neither was
kept. The p99 query scores about 100 records and opens 115 leaves, and only fewer of those would do.

### A calibration that paged
Two whole shift changes under the cap had a p99 of 14 and 20 ms, at a recall of over 0.98 where 0.97 is usual. I took the
first for a noisy disk. But the same folder was three times too slow with no cap as well. Calibration dates a row by the
earlier of its two copies, and compared them only within a batch of candidates. Paging makes batches small, so rows
seemed to be found late, and the rule came out far too wide. Trials now score in one batch: 7 ms.

## The tail of a shift change
Background threads ran at a low priority, which still lets one interrupt a search as it wakes. They now use
`SCHED_BATCH`, which doesn't. `SCHED_IDLE` was ruled out: a busy app would starve a thread that holds the index's lock.
The gain wasn't measured on its own: in the benchmark, p99 during the shift change is 1.03 times the idle one.

## The whole tablet under 256 MB, for 0.1.0
Two shift changes at `80e5152` are in the [app guide](earlier-figures.md#when-memory-is-short). Their p99 was 13 to 16 ms, where
one run on a Xeon had 7 ms during the shift change and 14 when idle. The machine and its load both differ, and part of
each run was traced, so they don't show whether the code got slower. Recall was higher, 0.973 to 0.976 against 0.967, and a search made
99 requests on average against 87. Calibration now takes 512 trials when memory is short, and may have chosen a wider
rule. That was not checked.

The model of eMMC used to rest on the index alone, with 200 requests at p99. A whole tablet also searches its captures, and makes
233. An eighth of its searches make more than the 165 that the model allows. Searches arrive at random, so pauses can't tell one
from the next, and each thread's reads are split at its replies instead.

The first download and its upkeep read 18 GB, down from 35 ([regroup.md](regroup.md#under-256-mb)).

## With payloads, for 0.2.0
Payloads now lie [apart from codes](record-layout.md), and the plan changed in three ways. Only kinds of file that fit whole are touched and
loaded again; before, a plan that filled a 512 MB cap fought the searches for it. A large commit plans again as it writes, and evicts the payloads
that no longer fit, since the kernel would as soon take codes. And a search counts its reads of payloads apart, so that one miss doesn't
make the next eight searches ask the disk for everything.

### Waiting behind warm-up
On a disk limited to 600 reads a second, the worst search took 2.8 s. Warm-up of 1 GB made 7,000 requests where 500 would do.

| Guess | Outcome |
| --- | --- |
| It reads around the pages that searches have loaded, a request for each gap. | True beside busy searches. Such an extent is now evicted and read whole. |
| With no huge page free, it faults page by page. | No: there were hardly any major faults. It now faults only once all the same. |
| Some extents cost 512 requests with nothing else running. | ext4 reads a huge page a block at a time if it lies in two pieces, and a file's start usually does. |

Allocating files 2 MiB ahead (`b84a140`) cured the last for new files, but not for those of 0.1.0, and it took disk space. Now warm-up asks
where the extent lies, and reads a fragmented one in small pages, which it then collapses.

### Touching that did nothing
Reading 100 MB of another file under the cap evicted 80 MB of leaves and no payloads, and `memory.stat` showed 45 MB active of 1,000. A page
is promoted at its second use, but Linux doesn't count a read of the page that the same descriptor read last. So a pass of two one-byte reads
marked each huge page once, and the first loaded, which are the most valuable, went first. With a descriptor for each read, all that is
kept is active, and the same 100 MB evicts filters and payloads only.

Touching 1 GB at every commit and every 4 MB was then more than it took. It is now done when half of the spare memory's worth has passed through.

## Under 512 MB, for 0.2.0
Hard queries had a p99 of 29 to 45 ms. I expected long chains of reads, one after another. Leaves and codes were already asked for in batches, and what costs is their number.
A small C program read random pages of the records' files, 200 at a time, on a busy VM:

| Way to read | µs a page, median |
| --- | ---: |
| a fault each | 113 |
| `MADV_WILLNEED` for all, and then faults (as built) | 14 |
| … and then `pread` | 11 |
| … and then faults, and `MADV_PAGEOUT` to keep the cache clean | 21 |
| `io_submit` with `O_DIRECT` | 13 |

So no other way to read is worth having, and 15 ms holds about 900 requests. The leaves' 232 MB fit, and 200 MB of the 615 of codes.

The rest of the tail was leaves that had been evicted. Searches that rerank thousands turn the cache over between two touches. `mlock` would stop that, but an Android app
may lock only kilobytes. So leaves that are kept and loaded lose their random advice, and the kernel sees them used. Beside random directions, two runs each:

| Most requests of 60 searches | Held-out | Fault note |
| --- | --- | --- |
| touching alone | 440, 363 | 1,049, 946 |
| reads noticed | 145, 149 | 326, 329 |

Codes keep the random advice even when they are kept. They fit with little to spare, and each miss would read megabytes.

What is left is the reranking: about 0.6 requests for each candidate. Rows that are scored together might lie together, so I counted the pages that real
searches' candidates would take in other orders. They are too scattered for any order to help much:

| Order of the rows; pages at p50 / p99 | Held-out | Fault note | Misspelt note |
| --- | --- | --- | --- |
| by cell, as they are | 51 / 334 | 173 / 721 | 328 / 1,460 |
| by cell, leaf and block | 41 / 295 | 151 / 671 | 298 / 1,362 |
| by leaf and block | 38 / 289 | 145 / 660 | 289 / 1,329 |

A second bit for each value, kept in memory, would halve the estimates' error and should spare most
of them. It would take 97 MB of the 200 that hold codes now, and a second pass in the search. It was not built.

Each index used to plan as if it had all the memory. A region, 200,000 captures and, in a reassignment, a second region now share one plan.
