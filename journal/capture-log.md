# The capture log and its ledger

Captures are the only data on a tablet that can't be fetched again. The log must make an add durable with one
`fsync`, open in 300 ms with 200,000 captures (340 MB), use little heap, and never lose a returned add.

## Where the cloud's word is kept

The first plan appended confirmations and receipts to the log, and replayed them at open. It was dropped on paper,
before it was built:

- An event in one segment changes writes in earlier ones. Trimming a segment would need checkpoints of all state.
- One flipped bit in a receipt would bring a deleted capture back, with no second copy.
- A full disk must not stop uploads, and every confirmation would need new space.

So the log holds only writes, and a small *ledger* holds the rest, overwritten in place. All of it can be asked of
the cloud again, which also covers a ledger that is older than its log.

There is one log for each region, not one for the device. Numbers are then consecutive within a region, so
"confirmed" and "covered" are single integers, and a reassignment moves nothing.

## Torn or damaged

A power loss and a flipped bit both leave an entry that fails its checksum. The first must open silently and drop
the whole call. The second must be reported and keep the call's other records. Treating every bad tail as torn
would let one bit silently take a whole returned add, of any size.

Each entry says how far the log had been synced when it was written, which settles all but the last calls. For
those the shape decides: a power loss leaves a short file or a blank sector. Two details came from asking how
that could go wrong. The checksum leaves out the length, or a flipped length would look like a cut file. Its last
byte is never zero, or a flip could look like a blank end. The tests cut and zero a log at every byte and flip every
bit. What remains: a flip in a last, unproven entry whose vector has 512 aligned bytes of zeros reads as torn.

## A failed fsync

Skipping the failed call's numbers looked natural and is wrong. The call may turn up whole at the next open,
behind its own retry, and reach the feed twice. Instead the numbers are used again in a new segment, whose name cuts
the old one off. A later reading of that rule found a hole: on a plain index, deleting the failed add wrote nothing,
so nothing cut it off. Such a delete now starts the segment too.

## What the simulator found

| Wrong guess | What happened | Now |
| --- | --- | --- |
| A ledger knows whether its writes were ever sent | A disk restored from a backup didn't, skipped its receipts, and returned a deleted capture | Receipts are fetched whenever there are writes |
| Two copies of the ledger are enough | A power loss tore one while the other had a flipped bit | Each file holds it twice. A temporary file and a rename would need free space |
| Removing a folder is as good as recording it | A power loss, or a failure half way, brought a left region back | The ledger says that it was left, and joining starts afresh |
| A call is whole if its last entry is there, or damaged | The next segment reused a damaged last entry's number. Its call then looked cut short, and the intact captures went too | A later segment proves that all before it was accepted |
| An unreadable stretch is all torn or all damaged | A flipped entry just before a torn one went unreported | Only its first entry is judged |
| An old replica only needs `complete: false` | It showed records that the tablet itself had deleted | It is not searched until it has caught up |
| With no index and no room, nothing can be searched | Captures were missing from answers | The newest 32 MB are searched exactly |

## Opening

A write takes 24 bytes of heap and about 6 in a hash table of positions. A map from key to number would have
doubled that. Two steps of the first version cost far more than reading the summaries:

- It looked up every capture in the replica, to find ids that both have. That reads the replica's whole key table,
  40 MB on a full tablet. The ledger now remembers the answer, and the replica knows when it has no id of the device's.
- It walked every key of the index of captures. A count and a sum in the index's note now show that they agree.

A plain index of 2M generated vectors opened in 922 ms with the walk, and one of 1M real ones in 170 to 410 ms without
it. Both were single folders on a machine with three times more work than cores, so they show the scale and no more.
With 200,000 real vectors, killed during adds, three opens took 20 to 21 ms and left 11 MB of heap.

## The tail

New captures are compared exactly until upkeep folds them into an index, so that an add needs no second `fsync`.
A whole search of a device that holds only a tail, at 384 dimensions, p50 in microseconds:

| Captures in the tail | 0 | 10 | 32 | 256 | 2,048 |
| --- | --- | --- | --- | --- | --- |
| caches warm | 0.6 | 2.0 | 3.4 | 12 | 129 |
| after 8 MB of other traffic | 2.4 | 5.1 | 6.9 | 22 | 149 |

That includes checking and rotating the query and building ten hits, so it is all that the device adds to the
index's time. Upkeep folds at 32. One limit for both upkeep and adds would make a burst of adds wait for commits of the
index, so an add folds only past 256.

## Heap

A tablet's heap kept growing although little was live. It was glibc, which raises its `mmap` threshold after each
large block is freed and then keeps such blocks in every thread's arena. With 300,000 records, after the first
download and after two weeks of captures:

| | After the download | After two weeks |
| --- | --- | --- |
| default | 38 MB | 53 MB |
| threshold fixed at 1 MiB, trimming at 2 MiB | 17 MB | 26 MB |
| threshold fixed at 256 KiB | 15 MB | 20 MB |

1 MiB won, since a filtered search of 2M records allocates a 250 KB bitmap, which shouldn't be mapped afresh each time.
After that, half of a full tablet's heap was still free pages inside the threads' arenas, so `malloc_trim` runs every
two seconds while the indexes are changing. The thresholds are the whole process's, so a plain embedded index leaves them alone.

A plain index at first left out the trimming too. Here it has 2M real text vectors, added in calls of 10,000, one run
each on 24 cores of a 32-core EPYC (Zen 5) VM that was shared with other work. The index's own code changed a little
between the runs, but one `malloc_trim` at the end of the first gave 322 MB.

| Heap | After the adds | After upkeep | Of that, allocated | Opened again |
| --- | --- | --- | --- | --- |
| no trimming | 485 MB | 578 MB | 261 MB | 78 MB |
| trimming | 425 MB | 343 MB | 241 MB | 72 MB |

The book is 72 MB of what is allocated. At least 120 MB more is search scratch, which each of 32 threads keeps after
helping to calibrate. In an open, the largest cost is putting the 2M keys in the book's table. Storing that table would
change the format.
