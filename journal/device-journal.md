# One journal holds a device's table of writes

## The problem

Release 0.2.0 spread what it knew of a write over a ledger, a summary for each segment, a second copy of the deletes and two lists, for each region. A write
whose file was missing at an open was known only by its number, so it missed its receipts and its retries. [Fixed timestamps](write-order.md) need an entry for each write
that outlives its segment, and one place for deletes. The costs had to stay: one `fsync` for an add, a quick open with 200,000 held captures, and deletes on a full disk.

## The choice

Two files hold the same batches of entries. An entry is *state*: it gives some slots as they stand, and replaces what earlier entries said of them.

- **State, not events.** A log of events ("confirmed", "receipts applied") is smaller, but replay then runs the logic that decides, and must decide the same in every later
  release and after a lost record. With state, the table only marks what has changed, a snapshot is everything marked, and the conversion of old folders just makes entries.
  The price is that a slot is written three or four times in its life, at 42 bytes each, beside a vector of 1,536.
- **The journal replaces the summaries.** It has each segment's size. A segment of another size is scanned, which also settles a crash during its compaction.
- **A delete holds other writes out** while it is saved. Otherwise an add that is under way could return after the delete with an earlier time, and be live until the next open and ended after it.
  Concurrent deletes therefore share no `fsync`.
- **A retry restores an unreadable add,** under its first id and time. Answering "saved" from the hash alone would leave it unsearched and unsent.
- **Expiring and forgetting are two steps.** The model forgets nothing while a missing file may have adds with no entry, and a file may stay missing for good. Here the originals go on
  expiring, and only their slots stay.
- **The store's time must agree** before an original expires. That made the device's own bookkeeping of calendars that swing needless.

## What failed

- A journal that grew until it was worth compacting took the reserve with it. Where another app took every free byte, deletes stopped after 137. It now compacts in place whenever the disk is short.
- The first open of 200,000 captures took 255 to 586 ms with a cold cache. The mapped journal was read a page at a time, and any recent delete made the open read all the keys of the index of captures, since deletes are no
  longer in its log. Asking for the whole file at once, and looking up the last deletes, gave the figures below. They were not timed apart.
- An add that came back with no entry was taken in before its retry, which was still only in the log, and so arrived twice. While any end is unseen, each add now saves the journal.

## Figures

An enrolled device with 200,000 unsent captures of 384 values, in a release build. The two builds ran in turn, four times each, on a shared machine with a load of about 100 on 32 cores, so only large differences count.

| | 0.2.0 | With the journal |
| --- | --- | --- |
| Open to first answer, warm | 77 to 98 ms | 109 to 153 ms |
| Open to first answer, cold | 123 to 154 ms | 151 to 250 ms |
| Anonymous memory after it | 8.1 MB | 11.9 MB |
| Bytes that describe the captures | 3.4 MB | 9.4 MB in each of two files |
| Search, median | 100 to 157 µs | 101 to 153 µs |
| Add, median | 4.9 ms | 4.9 ms |
| Delete, median | 12 to 20 ms | 8 ms or less |

## Packed slots

Slots went from CBOR rows to postcard, with each number and time as a difference: 27 bytes in place of 42. The table gives the time from an open to its first answer, for a plain index of 200,000 vectors
of 384 values on a tmpfs. The three release builds ran in turn, 41 times each, at a load of about 50 on 32 cores. A cold cache was not timed.

| | Least | Median | Most | Each file of the journal |
| --- | --- | --- | --- | --- |
| 0.2.0 | 23 ms | 31 ms | 102 ms | none |
| CBOR rows | 49 ms | 67 ms | 216 ms | 9.8 MB |
| Packed slots, [in two copies](bugs/journal-copies.md) | 32 ms | 48 ms | 112 ms | 10.7 MB |

That wins back about half. The largest parts of what is left are building the table of keys and decoding the slots.

## A newest segment that is missing

The promises say that nothing can tell whether such a segment had adds that the journal never heard of. That holds for one sync an add. Syncing the journal before each add returned would tell, for two more syncs.
It would bring none of those adds back, and only spare some answers their `complete: false`.

## Installing, expiring and wiping

A search must see a version and its receipts together, also after a crash.

1. The journal saves the receipts as *staged*, with the version that the replica holds.
2. The replica commits the new version.
3. The device applies the receipts, and shows both changes to searches at once.

An open that finds staged receipts applies them, unless the replica still holds the old version. If the replica and the journal still disagree, one of them was put back from an older copy.
The device then names no version until it has synced.

One wrong calendar must not expire a write early, so the week must pass by two clocks. One is the cloud's, as its last reply gave it.
The other counts the time for which the device has been open, and at most a day of each gap between opens, and must reach 8 days.
On a full disk, a deleted capture expires as soon as it is confirmed.

A wipe has four steps.

1. The state is saved as *wiping*. An open that finds this state finishes the wipe before it answers.
2. Each replica is removed.
3. Every confirmed write expires, and the journal, `own/` and the segments are written anew without those writes.
4. The state is saved as *wiped*.

Each commit of `own/` names the last add that it has taken in, and the count and sum of its keys. If those don't match the journal at an open, the device hides the extra captures
and reads the missing ones from the log. An index that is ahead of the log, or that belongs to another copy of the folder, is built again.
