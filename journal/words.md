# Words and codes

## The problem

An embedding knows little of an asset code. A typed code found its record in the top ten 21% of the time, and a part number 3%. A full tablet needed a search by
words with a p99 under 3 ms, in at most 15% more disk, that costs no download and leaves the plain search's pages in memory.

## The index

All on 2M payloads of 180 bytes with a real sentence each, from `tools/words.py`, on one core of a Xeon VM whose 32 cores had twice as many busy threads. Times are p50 / p99 in ms.

| | tantivy 0.27 | SQLite 3.40 FTS5 | A blob beside each shard |
| --- | --- | --- | --- |
| Size | 93 MB | 161 MB | 109 MB |
| Processor time to build | 53 s | 43 s | about 5 s, by its share of a profile |
| An asset code | 0.46 / 0.81 | 0.05 / 0.31 | 0.08 / 0.11 |
| A code and two words | 1.7 / 32 | 477 / 4,101 | 1.2 / 2.1 |
| Six words | 3.9 / 14 | 2,288 / 9,320 | 2.3 / 4.2 |
| A whole sentence | 18 / 119 | not run to its end | 4.0 / 6.6 |
| Its record is found by three words, six, the sentence | 0.45, 0.96, 1.00 | 0.45, 0.96 | 0.45, 0.97, 0.97 |

The first two build times include parsing the JSON, which the field index does anyway. tantivy had one thread, 32 MB, its default tokenizer and one field.

tantivy would have more than doubled the work of seeding, and a program with nothing else in it is 5.4 MB. It has its own files, commits and merge threads. So it would need
a directory on the simulated disk, a way to tie its commits to the records', and its own repair and memory plan. A second blob for each shard gets all of those from the blob store.

The field index's own dictionary wasn't reused, because it is checked as a whole. The first search would have pulled 109 MB through a page cache with none to spare, and a node would
have hashed that on every search. Small nodes with a checksum each avoid both. ICU's tables fold and classify characters, and the URL parser already linked them. Unicode's rules for word
boundaries were no use, as they cut `ARR-7613` in two and leave `ARR7613` whole.

## Ranking

A score is a sum of inverse document frequencies, and length only breaks ties. Leaving out BM25's term frequency makes a word a bitmap, and a score a bit-sliced sum. The table shows that it costs
nothing in finding a known record by a few words. It wasn't tried on graded judgements, or on long payloads, where it may matter more.

Frequencies count live rows exactly, in all the indexes of a search. So a capture scores the same in the memtable, in a shard and in the cloud, and tests compare for equality.

Reciprocal rank fusion was the first plan for a vector beside words. But a rank depends on how deep a search went, so pages and groups would be out of order, and a node's streaming scan has no ranks.
Nearness is instead a function of distance, scaled by the first and tenth neighbours, which the cursor carries. Its constants were reasoned, not fitted.

## What each step gained

| Step | Before | After |
| --- | --- | --- |
| Look up a code's pieces only if it isn't found, and lengths only in shards with a match | an asset code, 0.39 ms | 0.07 |
| Carry-save addition in place of ripple-carry, which the compiler failed to vectorise even for AVX-512 | six words, 3.3 ms | 1.5 |
| Sort codes apart from words, and search the corrections by halves | a typo, 6.8 ms | 4.7 |
| Decode a term with shifts, inline. A copy through a buffer stalled on store forwarding | a typo, 4.7 ms | 2.7, with the adder |
| Number terms in prefetched batches, in place of `indexmap` | 4.1 s of building | about 1.7 |
| Weigh 12 words, not 16 | a sentence, 3.3 ms | 2.9, finding as many |

Those times moved by half with the machine's load, and the first table's last column is from a busier hour. Telling a whole code from one inside a longer word came later, and doubled a typo's terms.

Asking for 40 neighbours made a search with a vector take 2.3 times as long as a plain one. It now does so only when the words' matches tie.

## Sharing a search among the cores

Typos and sentences missed the target of 3 ms on one core. Each of the search's threads now looks terms up, counts and weighs in a quarter of the shards. Short postings are also counted
without a bitmap, which gained nothing that one core's times show. These are p50 / p99 in ms, on an overloaded Xeon VM.

| Cores | A typo | Six words | A sentence |
| --- | ---: | ---: | ---: |
| One | 4.1 / 5.9 | 2.5 / 4.6 | 4.0 / 7.0 |
| Four, first run | 3.6 / 6.2 | 1.3 / 2.3 | 2.3 / 3.8 |
| Four, second run | 1.8 / 2.7 | 1.2 / 5.2 | 1.9 / 6.3 |
| Four, third run | 1.6 / 2.3 | 1.1 / 2.0 | 1.5 / 2.9 |

So the medians about halve, and only the third run met the target for every kind. No idle machine has timed it. Each thread starts with no score to beat, which is probably why four don't give a quarter.

## On a full tablet

Disk went from 1,203 to 1,321 MB, and the heap while seeding from 59 to 63 MB. Words were about 11% of the processor time of seeding, which takes it past its target of 30 s.
Under a cap of 1 GB a search by words read 40 to 230 KB from the disk. Plain searches read 3 to 10 KB each before 1,600 of those, and 16 KB just after.

## What the main job pays

`cellsync fleet --preset short --idle-s 2 --kbps 5000` ran three times in turn on an idle machine, on 777f374c and on de9d471c. The second has the word index, and the day's other changes too, so no figure is of words alone. These are medians.

| | 777f374c | de9d471c | The ranges |
| --- | ---: | ---: | --- |
| Search p99 | 6.12 ms | 6.34 ms | overlap |
| Search p99.9 | 7.46 ms | 8.41 ms | don't overlap |
| Disk in use | 1.14 GB | 1.25 GB | don't overlap |
| Read from the disk | 321 MB | 388 MB | don't overlap |

That job asks for no text, so the further reads are a cost to plain searches under the memory cap. Their cause was not traced.

## A term's first byte

| A term that starts with | Is |
| --- | --- |
| UTF-8 | folded text of up to 24 bytes. If it has anything but ASCII's letters, a first letter from `a` to `z` is a capital. An asset's or a part's code from inside a longer word ends with the byte 1 |
| `0xFD` | the xxh3-64 of longer text |
| `0xFE` | the xxh3-64 of a path. Its postings give the field's number in this shard, and the rows with several strings there |
| `0xFF` | one of the four bits that say how short a record is |

## The finer rules of splitting and ranking

- Case, accents, full-width forms and the punctuation inside a word are ignored. The digits of all scripts are the same, so `7699` finds `٧٦٩٩`.
- A decimal point or comma is kept, so `1,5` finds `1.5` and `15` doesn't. A number with its decimals is one piece. Several points in one number, as in `15.03.25`, are punctuation.
  A payload with a point that [has two readings](bugs/match-passed-other-numbers.md) is split in both ways.
- In a payload, a word of up to six bytes and a number are one code even across a space, unless the word is one of 24 English stop words. So `arr 7613` is a code, and `in 1987` is two words.
  `AT 1000` is two words too: `AT-1000` finds it, but doesn't rank it as that code.
- Chinese, Japanese, Korean, Thai and their neighbours are indexed by each character and each pair of characters.
- Words are not stemmed, so `leak` doesn't find `leaking`. Give a vector too for that. Text has no operators, quotes or wildcards.

**Words.** A record needs only one of the words. Each weighs its inverse document frequency, as in BM25, counted among the live records of all
the regions searched and the tablet's own captures. A filter doesn't change the weights. A word counts once however often a record has it, and of two
records with the same words the shorter comes first. Of a long text, the 12 rarest words count, and up to 100 rare codes.

**Typos.** Beside a vector or other words, [only four hits](bugs/guessed-codes-crowded-out-the-hits.md) come first for a corrected code.

**With a vector.** The nearest record has a *nearness* of 1, and the tenth nearest a quarter. Common words [shorten a record's distance](bugs/twins-and-bursts-upset-common-words.md).
A record that must have a rare word gains up to 1.1 more, at any distance.

Such a search weighs each index's 256 best matches and the 11 nearest records, or `k` of each if that is more. It then [searches by the vector](bugs/tied-words-lost-the-best-hits.md) among the records whose words could still make them hits.

A word with a digit also matches wherever its runs of letters and of digits stand side by side, in order. So `AB12-CD34` matches `AB-12-CD-34-EF-56`, and `ARR-7621` matches `ARR - 7621`.
To tell that, a filter reads the payloads that have all the runs in that field but not the word itself.
