# Where the audit is written

Operators couldn't tell who had made a bad write. The list has to be complete: a node can die between a write
and its entry, a request can be relayed or repeated, and for a while 0.1.0 nodes write to the same store.

| Design | Store calls added to a write | After a crash | Why not |
| --- | --- | --- | --- |
| An entry after the write | 1 append | the write is missing | Not complete. |
| An entry before the write, in one shared log | 1 append, which is a create and 2 reads in turn | an entry with no write | It doubles a write's latency, and every node's writes queue for one log. |
| An intent before and an outcome after | 2 appends | an outcome that nobody knows | It triples the latency. |
| Read the regions' logs when the audit is asked for | none | exact | A cursor would hold 300 positions, and entries would go with their logs after 30 days. |
| **The author in the write's own slot, copied later to an audit log** | none | exact | Chosen. |

The first four were ruled out by counting store calls, and were not built.

An author is 7 bytes at the end of a slot's entry. Postcard ignores trailing bytes, so 0.1.0 reads such slots, and the
audit needs no new store format. A slot that 0.1.0 wrote has no authors, and its writes are listed without a key.

The audit's log records how far each source has been copied, in the same slot as the entries. Any node can copy, and
losing the race for that slot is all that keeps an entry from being listed twice.

## Wrong guesses

- **That the copier could read every slot.** At a shift change the regions' logs get about 300 slots a second, nearly all
  uploads, so ten minutes' worth is 180,000 reads. A region's state already names the slots of its last 1,024 back-office
  writes, and the copier reads only those. It scans only a region that has had more since the last round.
- **That it could start from each log's floor.** On an upgraded store that is 30 days of slots. The first 0.2.0 node
  records the heads instead, and the audit starts there.
- **That each region's writer could copy its own.** Entries of different regions would then be out of order by up to a round.

## Writes with no slot

An acknowledgement is an object of its own, and a retrain is many slots. These, restores and region settings store a note
first, named by their request. That is one `PUT` with no contention. The price is that a write that fails with a 5xx can be
listed without having happened, which is the safe side to err on.
