# How published state is stored

## The problem

A node must take over a region of 2 million records in about a second with nothing in its cache,
publish one change without reading or writing the region, serve any recent version, and erase
deleted records. Its memory must not grow with the number of regions. That takes a catalog,
originals, cells, anchors, a cell table, old packs, a chain of digests and a ledger, all in an
object store.

## Options

**A format for each.** The first sketch had base segments and deltas for cells, sorted runs for the
catalog, files of originals with live counts, and a tower of merged packs. Each needed its own
compaction, erasure and collection. It was dropped on paper.

**An embedded store on objects (SlateDB).** It has one writer, fenced by conditional updates that a
local folder lacks, and a memory table for each database. Ours must let two nodes race, and read old
versions by name. Not tried.

**A copy-on-write B-tree.** Keys are hashes, so each changed record would rewrite a 64 KB leaf in
two trees: 128 MB for 1,000 records. Not built.

**One small log-structured tree, used ten times.** Chosen. The tree, its blobs and the cache take
about 700 lines. Compaction, erasure and collection are written once.

Measured on 2 million real text vectors: see `docs/fleet.md`. One change is one
blob and one slot of the chain.

## Decisions within it

**Originals are keyed by serial number, and blocks store keys as steps.** Keyed by id, an import
would have to be sorted and written again: 3 GB more. As it is, a staged part is already a run, and
an import only writes an index that shifts its keys. The price is that a cell's originals are
scattered, so mending a coarse code costs one block read.

**Blobs are not named by content.** That was the plan, and it has a race: a collector decides that
X is garbage, a publisher writes the same X and commits, and the collector deletes it. A blob's name
is now the number of the edition that it is for, and a nonce. Once that edition's slot is taken,
nobody else can be the first to refer to it. References only shrink after that, so the collector
reads one edition, the oldest kept, and needs no lease, fence or clock.

**Staged parts expire by edition, not by time.** My first rule put the staging time into a part's
name, and a floor into the edition. One node with a calendar a month ahead would then have refused
every import for a month. A part now carries the number of the newest edition at its staging.

The simulator still found a hole there: an import whose parts expired between its check and its log
entry was skipped, as it must be, but was answered 200. The node now asks afterwards whether the
parts are still accepted.

**There is no disk cache of blocks.** Memory is the only tier above the store. A change reads about
six blocks, and what a disk would speed up, a first download, reads each block once.

## Wrong guesses

I took the node's memory to be bounded because its jobs are. The live heap was, at 0.7 GB, but the
process held 2.3 GB after one import and a retrain, and 6 GB after eight retrains. Batches were
filled on whichever blocking thread came next, and glibc kept each thread's arena. Peak memory after
two imports of 500,000 and a retrain, one run each:

| | MB |
| --- | ---: |
| glibc | 2,094 |
| jemalloc | 2,093 |
| mimalloc | 1,476 |
| glibc with fixed thresholds (1 and 2 MiB) | 1,574 |
| one spill buffer instead of one for each cell | 1,584 |
| both of the last two | 534 |

No allocator fixed it alone, because 2,048 buffers of 50 KB are below every threshold. One arena
did, but an import then took 63 s instead of 34.

`verify` at first read through the node's cache, so a warm node would have passed a damaged store.

Those thresholds weren't the end of it. The first run under a cap, 2 GiB for regions of 2M vectors of
32 values, was killed at its fourth import, and held 1.7 GB at rest after the second. Short records
are small allocations, which no threshold returns, and a batch of 96 MB had 600,000 of them. With batches
of 65,536 records at most, and the heap trimmed every 2 s, eight such regions peak at 0.7 GB.
