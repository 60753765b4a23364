# The blob store: how an index commits, and gets its space back

The blob store was first called the shelf, its segment files volumes, its garbage waste and its repair an audit.

## The problem
An index is about 35,000 immutable blobs that searches read through mappings, with no lock. A commit changes one
blob or thousands. It must be atomic, must never roll back once it has returned (that would revive a deleted
record), and must work on a full disk if it only deletes.

A file for each blob needs a sync for each. SQLite and redb give no aligned, contiguous bytes to scan. So the design
was a log from the start, and neither was tried.

## Telling a torn tail from damage
A log reader that stops at the first bad frame takes a flipped bit in the last commit for a crash, and rolls it back.

| Option | Survives | Cost |
| --- | --- | --- |
| each frame twice in one file | a flipped bit, but not a lost page or a cut file | no more syncs |
| two files, synced one after the other | anything that happens to one file | one more sync |

I chose two files, on paper. An add never waits for an index commit, so the sync is cheap, and the rule is short: a
crash tears one mirror at most, so two broken ones mean damage. The test cuts and flips each mirror at every byte.

One wrong guess: `verify` called a mirror that was one commit behind a fault. Any kill can leave that.

## Compaction
Measured by 60 commits that each replace 3,600 random records of 2M, with upkeep (`storage change`). Each commit
itself writes 7 MB.

| Design | Written, a commit | Disk after |
| --- | --- | --- |
| repack pages at 4% dead, and separately compact volumes at 4% garbage (`ec33d1c`) | not run | |
| one pass that repacks as it moves, at 2.5% waste overall (`9a76ba2`) | 75 MB | 1,033 MB |
| the same, with an allowance for each stream (`c20564e`) | 34 to 37 MB | 1,055 MB |

The first fell on paper: repacking scatters garbage thinly, and collecting that multiplies 12 bytes copied for each
one freed by another 12 to 25.

The second was slow for a reason that I found by logging each write by its kind. Compaction moved surviving leaf
tails into the long-lived volumes, by the usual generational rule. But tails don't grow old: they died there a few
commits later, and 200 MB of leaves were copied to collect them. They now stay among their own kind, where waste may
be half. That costs 22 MB of disk. At the main job's 1,200 replacements a day it comes to about 12 MB written a day.

## A full disk
A reserve file holds room back. The tests found three ways to get stuck:

1. A failed write moved the volume's end, so the next one needed room for the hole too.
2. Repacking spent the whole reserve on new pages, and left none to compact the old ones with. Changes now state a
   purpose, and each purpose has a floor.
3. Upkeep of the leaves failed, left garbage, compaction cleared it, and the upkeep tried again, for ever. That would
   have worn out the flash. A starved chore now waits until there is more room than it had.

The simulator found a fourth: a damaged leaf on a full disk failed the open, because the repair wrote. Opening with
no leaves and scanning would have needed search to know of that state. Instead, a blob that finds no room at open
stays on the heap, under the number of a volume that doesn't exist, and after a restart is simply missing.

It found a fifth on a disk that stays full. The device gave its whole reserve to the first delete from the cloud, and garbage
and the index's own reserve soaked that up. With no byte free, the next delete couldn't be staged, so the index never
dipped into its reserve and saw no reason to compact. Two changes fix it. Staging, the ledger and the device's own deletes borrow
from the replica's reserve, and upkeep takes back what is left of the device's. Borrowing alone passed the simulator, but a
test in which another app takes every freed byte was refused within 60 deletes. With both, it passes all 300. Writing
checkpoints sooner on a full disk seemed necessary too, but no test needed it and it made one fail, so it was dropped.

One of 5,000 seeds still fails (2237). Its delete waits behind the first insert into an empty replica, which must set up a reserve of
24 KB from the simulated device's 16 KB. A real device holds at least 512 KB. It is not fixed.

## Damage
Every kind of damage leads to one audit, which reads all records. Mending only the blob at fault would be quicker,
but it means a rarely run path for each kind of blob, and the audit checks itself.

The simulator found one wrong answer here, in 4 of 14,000 seeds. `members` skipped a damaged chunk of the key table
and only raised a flag. The device hides deleted captures by that list, so they came back. I had made lookups exact
under damage, and had taken the listing for advice.

## Planted bugs
| Bug | Caught by |
| --- | --- |
| no sync of volumes, of a new volume's name, of a mirror, or of a checkpoint's rename | the crash sweeps and the random histories |
| volumes deleted while a failed commit is in doubt | the random histories with faults |
| a damaged key run merged | `writes_never_turn_damage_into_wrong_records` |
| the readable prefix used when both mirrors are damaged | its own test |
| no sync at open; a fresh checksum in compaction; an append to an unchecked block | nothing at first; each has a test now |

## How to measure it

These commands time the index alone. `SOURCE` is an index that the `search_bench` example has built.

```sh
cargo run --release -p cellsync-index --example search_bench -- TEXT_DIR SOURCE
cargo bench -p cellsync-index --bench storage -- DIR fill SOURCE --payloads
cargo bench -p cellsync-index --bench storage -- DIR search --queries TEXT_DIR/queries.npy
```

In place of `search`, `start` times an open, `remove COUNT` a mass removal, `change` each kind of commit, and `filter` filtered searches.
