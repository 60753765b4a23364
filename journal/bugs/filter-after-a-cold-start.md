# A filtered search after a cold start read tens of thousands of codes from the disk

**How it showed.** `trials memory --memory-mb 1000 --slow-disk 600` had one search of 18.9 s.

**Cause.** A filtered search scores all its matches' codes if that is quicker than scanning leaves, which it is only while the codes are in memory. It went by whether memory had *room* for them.
Just after a boot it has room, but they are still on the disk, and each match costs a request. Those requests also hold up the warm-up. The search waited for no planes and no outlines.
I first suspected the check of whole shards, but that asks for its pages in long requests.

**Fix.** An open asks the kernel how much of the codes is cached. If over a 32nd is not, searches treat the codes as being on the disk until upkeep has loaded them. Outlines still go by the room alone.

| 1M generated records, a cap of 600 MB, 600 reads a second, one run each on a busy VM | Worst search | The process's requests meanwhile | Warm after | p99 | Recall |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 109 s, with a filter of 10% | 65,554 | 137 s | 0.4 s | 0.996 |
| After | 6.0 s, with a filter of 10% | 3,618 | 43 s | 0.6 s | 0.995 |

The very first search takes 4 s either way, for 2,400 requests.

**Test.** `searches_do_not_score_thousands_of_codes_that_are_still_on_the_disk_after_a_boot`, in `crates/index/src/records/read.rs`.

**Cost.** One `mincore` for each 2 MB of codes at an open, which was not timed alone. After a cold open with no upkeep, filtered searches go on scanning leaves.
