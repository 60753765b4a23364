# Every queue of a node, held against two rules

Tests of the cloud at its limits kept finding one bug in new places: a delete in a quiet region waited for minutes behind other regions' work.
Each earlier fix had added a limit for its one case. So we listed all of a node's permits, locks and queues, and asked two things of each.

1. **Nothing keeps a shared turn while it waits for something else.**
2. **Small urgent work never stands in one line with bulk.**

*Urgent* means a delete's confirmation, its way to a tablet, a revocation and `/healthz`.

## One mechanism

`Budget`, in `crates/store/src/limits`, has taken the place of `Turns`, `ByteLimit`, the store's two semaphores, three pools of publishing and the swap between them.
Work names a group and a caller. There is a line for each pair, the one that holds the least goes next, and equal ones take turns. So a newcomer waits for one job to end at most.

That is not enough where a job may hang for minutes, as on a throttled store. Such a budget has *shares*: a group takes more only while it holds less than is free.
A turn that a call keeps through its pauses is then one of its own group's, which is how the first rule holds there.

## The inventory

| Queue | Before | Broke | Now |
| --- | --- | --- | --- |
| Calls of the store | 128 short and 64 long, in order | 1, 2 | Shares of 256 and 192, by top folder and by reading or writing. One folder below that gets a third. |
| Objects of uploads | written on after their uploaders had left, in no budget | 1 | The write ends with its last uploader. |
| Reading a log, and publishing | 8 and then 4, in order, with a swap to 32 others after 2 s | 1, 2 | One turn, by size. Few changes have a share apart. Batches, backlogs and overdue copies have a line each in the other. |
| A region's `drafting` lock | held by erasures and expiries while they waited for one of those 4 | 1 | They take a turn of the few. |
| `large_publishes`, `rollouts` | Erasures stood in the first line alone, so a logged epoch fell behind four of them. | 2 | An erasure passes both, like an epoch. |
| Overdue erasures | one at a time, before each region's next version | 2 | Ten full regions at a time, or more small ones. A region of under 8 MiB counts as a few changes. |
| Merging packs | 64, in order, kept through the pack's `PUT` | 1, 2 | Shares for small and large ones, and a line for each region |
| Putting downloads together | 4 for a token, kept while it waited for one of 16. Packs needed the token's too. | 1, 2 | One budget, by device and region. Packs and receipts need none of it. |
| Sketches for a withdrawn filter | 1, in order | 2 | A line for each device |
| The control log's lock | in order | 2 | A line for each action, so revocations pass enrolments and reassignments |
| Notes of moves | a slot each, awaited by the poll | 1, 2 | One slot for all that gather. A poll waits a second at most, unless its answer rests on the note. |
| `computing` | 8, in order | 2 | Changes of up to 16 KiB skip it, as short uploads did. |
| `pages` | 8, in order. A feed keeps one while it waits for memory. | 1, 2 | Feeds, the status, the audit and devices have a line each. The first rule still fails here, for nothing urgent. |
| Memory for parsing, feeds, searches of logs and receipts | in order, but under 1 MiB needs none | | The same, with a line for each region or device |
| Memory for writes, downloads, replies, files and `work` | shares by region and caller, and short requests need none | | unchanged |
| A caller's requests (`ConcurrencyLimit`), its rate, and long commands | refuse at once | | unchanged |
| `searches`, `scans`, `replica_fills`, `previews`, `verifications`, `indexed_slots`, copies on disk | in order, and kept through reads of the store | 1 | Unchanged. Each has one kind of bulk, and nothing urgent takes one. |
| A region's commits, its backlog of 20,000, its `repairing` lock and its job of publishing | the region's own order | | unchanged |
| The pace of commits and polls | never over 0.5 s, and a write of the office skips it | | unchanged |
| Shared reads of a log, and the cache's loads | one leader, and another if that leaves | | unchanged |
| Upkeep's four regions at a time | A round waits for its slowest region. | 2 | Unchanged. Polls and writes start their own publishes. |
| Heartbeats, claims and checks of health | calls of their own | | unchanged |
| `training`, the fleet's metrics, a closed cloud's audit, opening the store of files | one job each | | unchanged |
| The threads that encode | one pool, in order | 2 | Unchanged. By reading, a publish of deletes alone takes none of them. |
| Seats, handshakes and connections | see [seats](seats-and-appointments.md) | | |

## What it gained and cost

These are debug builds on a machine at a load average of 35 to 130, so the times are rough. *Before* is from the tests that found each bug, except in the last row.

| Script | Its limit | Before | After, each run |
| --- | ---: | ---: | ---: |
| Throttled uploads, a delete | 10 s | 503 after 30 s | 1.1 and 2.2 s |
| 400 moved tablets, a delete | 15 s | 50 s | 2.3 and 1.1 s |
| Regions that share, a quiet one's delete | 10 s | 26 and 36 s | 5.8, **10.7**, 9.5 and **13.1** s |
| Twelve overdue erasures, the last delete | 17 s | 65 s | 17, **24** and 13 s |
| A retrain beside erasures, against one alone | twice that, and 2 s | 18.3 against 7.7 s | 5.7 against 8.2, 6.4 against 5.2, and 6.3 against 2.2 s |

**The third row is not settled.** Its node has one core, which four backlogs and the uploads fill, and the quiet region's publish itself took up to 9.4 s. By reading, one part was a tiny region's epoch, which waited for a backlog's turn to end.
Such an epoch now counts as a few changes. The one run after that was cut short, with publishes of 1.5, 3.8 and 6.7 s. The rest is probably the wait for the core, which no permit orders.
The 24 s came while other loads shared the script's cores. The last script also failed to set itself up three times, with a closed connection or a call past its deadline. That fits its jumps of the clock, but was not traced.

Each kind of work alone took this long on the virtual clock, where a call of the store takes 30 ms and computing nothing. So it shows what the queues cost, and no more.

| Work | Before | After |
| --- | ---: | ---: |
| 96 first downloads of one small region | 0.72 s | 0.72 s |
| The same of eight regions | 1.48 s | 1.28 s |
| 12 backlogs | 0.66 s | 0.60 s |
| 60 small publishes | 1.62 s | 0.48 s |
| 400 objects of uploads | 0.97 s | 0.96 s |
| 32 pages of feeds, which read one folder | 1.33 s | **1.57 s** |

On one real core, 375 clients in twelve regions that share had 101,000 and 114,000 captures confirmed after about 48 s, against 95,000 and 94,000 before. A first comparison showed a loss of a third, and was of unlike builds.

## The nodes that stayed busy after a peak

That is the backlog of publishing, and no loop. One core confirmed 198,000 shared captures in 45 s, had published 8,000 of them by then, and needed 165 s more for the rest. It wrote 5.8 KB for each.
With the new turns, 117,000 took 125 s more, at 5.5 KB each. At those rates a peak of 330 s leaves a quarter of an hour of work, and 63 GB would be 11M captures, or fewer as merges grow with a region. What merges replace stays for eight days.

## What lost

| Option | Why |
| --- | --- |
| A call gives its turn back while it pauses | The turns are also what keeps a node from hammering a store that has asked for less. A backup has thousands of calls ready. And it does nothing for a prefix that is slow, and says no 503. |
| Shares everywhere | One kind alone gets half, and the last job may overshoot. Where jobs end by themselves and their sizes bound memory, lines are enough. |
| Waiting for a job to fit, in a budget with shares too | A large lookup would have stopped all work behind one stalled promotion. |
| `Budget` for `ConcurrencyLimit` | That is a count for each caller, with nothing shared and nobody waiting. It would have been a budget with its pool switched off. |
| Sizing a publish from the log's entries before any turn | It reads each entry twice. A publish now begins as a small one, and moves as soon as the entries show more, before it reads a body. |
| Two sizes of publish | An office's batch of a thousand records would wait for every sharing region's backlog. |
| Logging moves from upkeep, with no wait | A tablet's sync would end before its move does, so the next order would find the old one open. |
| Publishing first after an outage, and erasing later | No delete would wait. But an erasure would end nine days after the restart, where the manual promises one, or a rollback to the last version would fail. |

## What is left

- After an outage a region's next version still waits for its own copy, and the eleventh full region for another's too. Rewriting the editions that are published meanwhile would end that, and keep both promises. It was not built.
- 58 regions of one node whose small publishes are all throttled hold up the next, and only 20 are needed beside four backlogs. Their drafts hold memory.
- A request to a region that its tablet is leaving reads one object under `leaving/`, and waits if that prefix is throttled.
- Nothing slows the uploads of regions that share faster than their node publishes.

## The test

`crates/field/tests/field/queues.rs` fills a node with each kind of work on the virtual clock, by throttling that work's own objects. It then requires ten times over that a delete is confirmed
within 1 s and arrives within 2 s, that a revocation takes 2 s, and `/healthz` 0.5 s. Eleven of its 16 cases failed before. It can't see a wait for the processors, which the scripts in `tests/faults/cloud` do.
Two of its first cases passed on the old code for the wrong reason: one's tablets never uploaded, and one ended before the retrain got its turn.
