# The fixed counts in a device's code

A tablet stopped uploading [after 256 forgotten streams](forgotten-streams.md), which no test had crossed. So here is each
count that a tablet's own writes can outgrow, with a test that goes past it. Those marked * shrink with `Tuning` in most
tests, which then cross them many times.

| Count | Of | Past it | Test |
| --- | --- | --- | --- |
| 256 | streams that an upload names | The next upload names the next, also backwards after a restore. | `tablets::counts`, at 514, and [forgotten ones](forgotten-streams.md) |
| 128 | of those that are in doubt | The rest are asked about next. | `tablets::counts`, at 258 |
| 8*, 64 | writes in a frame | Another frame follows. | `tablets::counts`, at 257 |
| 256 | writes read or logged again at a time | Another chunk follows. | the same |
| 16 | failed reads in a row | An upload steps over the write. | the same |
| 16 | reports of damage | The oldest is dropped. | the same |
| 16,384 | receipts and deletes that absent writes keep | Confirmed ones are given up. | `tablets::counts`, at 16,385 |
| 7 days | for which an unreadable write is awaited | It is tried at each open and daily check. | `tablets::unreadable` |
| 7 days*, in 32 stamps | of retention | Confirmed writes are forgotten. | `tablets::clocks` |
| 32*, 256* | captures in the memtable | Upkeep flushes, and then the add. | `waits` |
| 32 MB | of memtable | Searches read the log. | `space` |
| 8,192* | captures in a commit | Another commit follows. | `damage` |
| 3 MB | of vectors encoded at a time | Another chunk follows. | `space` |
| 4 MiB* | in a segment | Another segment follows. | most |
| 1 MiB | written at a time | Another write follows. | `space` |
| 4 KiB | between the copies in a ledger | They lie a further page apart. | `tablets::counts` |
| 256 | replaced views | The writer frees them. | `tablets::counts` |
| 64 | writes that an open looks up | The ledger is saved sooner. | `tablets::counts` |

Two were wrong. Unsent captures whose file was away for a week and 16,384 events were given up, and are now kept. And
the memtable counted only vectors, so short ones with long payloads could take gigabytes. It now counts whole entries.

These are too large to cross in a test, and were only read:

| Count | Of | Past it |
| --- | --- | --- |
| 16 GiB | in one add | It is refused, which keeps offsets within their 35 bits. |
| 65,535 | bytes in an entry | The longest vector, payload and names take under 21 KiB. |
| 2²⁶ | numbers left free for an unread end | One call would need over 67 million deletes, or adds beyond 16 GiB. |
| 2³² | kept writes, and segments | The table alone would take 100 GB. |
| 2³² | prints of forgotten keys | A false match sends a delete to one more region. |

Folders with 200,000 unsent captures of 128 dimensions and 1 KB of payload, written by each released binary, opened and
uploaded under a 256 MB limit on data, with at most 34 MB of heap. Building their index again took 65 MB. It holds up the
open, which took 30 s or more on a loaded machine, with a lightly optimised build.
