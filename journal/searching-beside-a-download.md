# Searching beside a download

**Problem.** A search's p99 was 12 ms in a first download, 21 beside a newer bundle and 29 in a move. It did two kinds of needless work. It scanned leaves that had no planes yet.
And it waited for the disk, because whatever passed through the page cache pushed the outlines out. [The table](where-a-searchs-time-goes.md#beside-other-work) has the figures.

## What a move searches

The manual promises the old regions until the new ones are whole, and the `first` records. The promises allow any less than a whole version under `complete: false`.

| Option | Against it |
| --- | --- |
| All that has arrived, as before | Twice the work. On a full tablet the second set of planes takes 250 MB from the outlines, for the hours that a slow link needs. |
| The new region under the `first` filter | Each search would read and hash the filter's columns, from the disk. |
| The snapshot of the last commit of first records | After a renewal it has all that has arrived. |
| A second, small index of the first records | One more thing to build at each change and each open. |
| **The same snapshot with all other rows hidden, and no leaves** | Chosen. Its few rows are scored by their full codes. It needs a limit, of 4,096, past which all that has arrived is searched as before. |

Counts, lists and the status's `count` cover the same records, as the manual defines them by what a search covers. `get`, `like`, the checks of keys and a watcher's progress have all that has arrived.

**A mistake.** I first took only the present filter's matches. A test of the field showed that a crew's records then vanished when the office sent it on to another place. They now stay, though only until a restart.

## Planes before a commit is shown

A commit derives planes until no more rows lack them than before it. So one that only deletes derives none, and after a boot no delete waits for all 2M. A move's last commit derives them all.
Deriving every due branch was not built: the version that is still searched keeps the former planes, which [once doubled them](bugs/planes-doubled-in-a-download.md).
A first download had no upkeep at all, so after a restart its searches scanned the leaves until the next commit. Upkeep now derives its planes.

## Streaming

| What passes | How it leaves the cache |
| --- | --- |
| A bundle, which is read up to four times | Each cell is paged out behind its reader. A first seeding has no searches to protect, and keeps what fits. |
| The tablet's own codes, which a comparison hashes | Each stripe is paged out, unless memory has room for the codes. |
| Staged batches | Each starts its writing as it arrives, and is paged out four batches later. |
| The files of a region that is moved to | All are evicted after each 8 MB that it writes or reads. |

No file is flushed for this. A wait with `sync_file_range` would take a write's error away from the `fsync` that has to report it.

**Cost.** What is streamed is read from the disk again. In single runs on a loaded machine, a move took 125 s against 123, and 59 processor seconds against 61 with its first download. A newer bundle took 334 s against 276, which a slow stick would make worse.
The new region's other records are found only once it is whole.

**What is left.** The moment at which a move ends. The new region has no outlines until upkeep has made them, so for that time a search reads up to 270 pages at p99.
A first download has none either, and its searches read their codes from the disk.
