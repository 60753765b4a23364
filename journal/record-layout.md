# Laying records out by how often they are read

## The problem
In 0.1.0 (`5c0836a`) a record's code, id and payload lay together, behind a 6-byte slot at the head of its page. With 200 bytes of
JSON on each of 2M records, the pages took 1,035 MB and the folder 1,547 MB. Under a cap of 1 GiB a search read about 50 KB from
the disk, and p99 was 5.5 ms where it had been 0.3. A search scores hundreds of codes and needs ten payloads, so nearly all of what
it paged in was of no use. Each code also cost two misses in a row: its slot, and then itself.

All figures here are from a shared 32-core EPYC VM with a load of 30 to 70, on the real text set.

## Compressing payloads
These were compared in a program of their own, and only the winner was built into the index. Each cell is bytes a record for
three kinds of payload of about 195 bytes with the id: ten short fields, a sentence of real text, and a URL with a UUID.

| Design | Bytes | To read one, µs | To write one, µs |
| --- | --- | --- | --- |
| LZ4, 16 records together | 90, 124, 94 | not timed | not timed |
| FSST, a table for each page | 70, 99, 77 | 0.1 | 1.2 to 1.8 |
| zstd, 16 together | 58, 89, 58 | 5 to 6 | 0.7 |
| zstd, 64 together | 46, 78, 48 | 12 to 17 | 0.6 |
| zstd with a dictionary, 8 together | 43, 74, 49 | 2 to 3 | 0.8 |
| zstd with a dictionary, each alone | 59, 89, 65 | 0.35 | 1.3 to 1.6 |

I expected small blocks with no dictionary to win, since they need no shared state. But ten hits at 5 µs are a third of a median
search, and one flipped bit would take 16 records. A dictionary and single records cost the same bytes and a fifteenth of the time.
Groups of 8 would save another 25 MB of 150, for six times the time and eight times the damage.

A dictionary is a single point of failure for up to the whole region, so it is stored in two files and lives on the heap. Training takes
30 ms, so it is tried on one page in 64, and not on each page that compresses badly: random payloads would pay for it every time.

## Finding a code
A code has one of 14 lengths, so four bits say how long it is, and a sum of the nibbles before it says where it starts. With two offsets
for each 16 rows that is a byte a row, 2 MB in all, against 12 MB of slots. Loading a page's offsets at its first use would have made
an open cheaper, but each cold search would again wait twice. They are read at open, from the anchors' files, in a few requests.

Holding each text's offset on the heap too would take 4 MB more. It would save a hit one cache miss and no disk read, so it was not done.

## Result
| Under 1 GiB, with payloads | 0.1.0 | Now |
| --- | --- | --- |
| disk | 1,547 MB | 1,278 MB, and 1,189 with the new field index |
| read by a search | 48 KB | 0 |
| p50, p99 | 0.69, 5.5 ms | 0.15, 0.32 ms |
| address space | 7,315 MB | 1,235 MB for 1,204 MB of files |

## Removals
A key look-up counted 80 KB against the cache, so the key table was evicted every 51 of them and 20,000 removals read 844 MB in 18 s.
Counting less would have let the table push codes out. They are now looked up in key order, and their cells in row order, so each
table is read once: 49 MB and 0.34 s.

## Converting
Reading both formats takes 25 lines, so an old page is converted by the same code that drops its dead records. Converting 2M records under
the cap took 40 s, and searches beside it had a p99 of 6.8 ms, about what they had before it.

One trap: if the first commit in the new format were torn, 0.1.0 would open the folder, not see the new kinds of file, and use their
numbers again. So the first open commits an empty frame of format 2 before it creates any.

## Each blob, and what its damage costs

Each record gets the next *row* number, which never changes. A *stripe* is 1,024 rows. A full stripe is stored as one *page*, and the last stripe as a few shorter pages.
A page is three blobs: its codes, its texts and its offsets. Removing a record only clears its row's liveness bit.

| Blob | One for | Content | If it is damaged |
| --- | --- | --- | --- |
| codes | a page | the live rows' codes, back to back | the records whose bytes changed are dropped |
| texts | a page | ids and payloads, as below | the records whose bytes changed are dropped |
| offsets | a page | where each row's code and text start, as below | the page's records are dropped |
| dictionary | many pages | a zstd dictionary of up to 16 KiB, stored in two files | it is written again from the other copy |
| anchors | 32 ids | ids and codes, in postcard | the records that need them are dropped |
| cells | a stripe | each row's cell, in 2 bytes | the stripe's records are dropped |
| liveness | 8,192 rows | a bit a row | those rows are dropped |
| keys | 4,096 entries of a sorted run | an id's hash, its record's digest and its row: 20 bytes | it is made again |
| sums | 128 cells | each cell's count and hash | it is made again |
| shard | up to 65,536 rows | a part of the field index | it is made again |
| words | a shard | its word index | it is made again, with the shard |
| dead rows, owners | the index | the dead rows in each page; a bit for each id prefix | they are made again |

In a full page, each text is compressed alone with the page's dictionary, where that makes it shorter. It is then a zstd frame without its first three
bytes, so it starts with `0xFD`, which no id's length is.
