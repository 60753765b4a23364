# Simulating faults that need no crash

## Problem

Release 0.1.0 passed 100,000 seeds, and then failed in ordinary use: reads hung beside steady writes, a damaged anchor
stopped every sync, a full disk refused a delete, a typo erased a tablet. The simulator missed all of these, for three reasons.

- **It checked progress only after the faults had ended.** Under faults any request was allowed to fail, and healing
  lifted the full disk, restarted the tablet and stopped the writers before anything had to succeed.
- **Its world was too kind.** A mapping was a copy, so damage never reached an open index. Tablets knew every node's
  URL. Apps lived for about 20 s, with a scrub that the test itself ran to its end.
- **Its operator made no mistakes.**

## Options

1. **More kinds among the random faults.** That is right for safety, and each new kind is there too. Alone it can't
   find a stall, since a request that times out is excused. With only the random kind, 600 seeds on 0.1.0 all passed for a node
   without its store, and 2 failed for a reused key.
2. **A bound on every request, under all faults.** The bound has to outlast a period of faults, a pause and a store
   timeout, so it is 130 s. It catches a request that never ends, and not one that waits for as long as the writes go on. It is kept.
3. **Scenarios** (chosen, beside both). After healing, a run holds one condition with no other fault, and requires progress
   within a tight bound. It starts from whatever state the random faults left, so it still meets many histories.

## Each kind catches the fault of 0.1.0

The new simulator was copied onto bba6d1f, which has none of the fixes, with one new kind at a time. About one seed
in eight played the scenario, and one in sixteen for steady writes and re-imaging. The last two rows ran on 2b4df6a, which
has the disk's new faults and not the index's fixes.

| Kind | Seeds that fail | With |
| --- | ---: | --- |
| Writes that never pause | 11 of 400 | a retrain, a sync or a read hangs |
| Short lives | 3 of 400 | the damage is still there after 60 lives |
| A delete on a full disk | 45 of 400 | the sync fails: the disk is full |
| A node without its store, behind a balancer | 1 of 400 | the sync times out on that node's 503s |
| A re-imaged tablet reuses a key | 10 of 400 | the add makes a new write |
| Operators' slips | 144 of 400 | a mistake succeeds |
| The feed is read and not acknowledged | 5 of 400 | held captures are erased before the real reader has them |
| A bit flips under an open index | 9 of 600 | the downloaded changes don't lead to the cloud's manifest |
| An unreadable sector | 17 of 600 | the same, or an input/output error for good |

With no new kind, 600 seeds pass on both commits. A restore after revocations and deletes has no row: 0.1.0 has no
call that carries them over.

## Promotions and rollbacks in the model

The model needs the order of the writes to each id, and these two race tablets' writes by design. But each either takes
effect before the tablet's next write or changes nothing. So it is put into the id's list before that write, whatever its place
in the log. A rollback is played only when its result doesn't depend on a write whose outcome is unknown.

## Bugs that it found in the new code

| Bug | Seeds |
| --- | --- |
| An unreadable sector in an index's journal failed every later check | 1 in 110 |
| An unreadable sector in a staged download failed every later sync | 1 in 90 |
| On a full disk, a refused download of an insert stayed pending, and kept every later delete out | 1 in 30 |
| A rollback revived a record under an id that a tablet held as a capture, and both were hits | 1 in 4,000 |
| A sync beside steady writes chose its target only after a first catch-up, and took over 15 s | 1 in 8,000 |
| A node that started while another stalled never looked for it again. Both wrote one region, and held polls slept through a delete | 1 in 8,000 |
| `--lost-store` dropped deletes and overwrote new tokens, without a word, when the fork had been collected | 1 in 45 |
| It left out tablets' own deletes, and deletes from before a region's deletion | 1 in 250 |
| It deleted a capture that had been deleted and added again, if the tablet had already sent both again | 1 in 60 |
| A rollback whose log had been collected was skipped, and answered 200 from a node's memory of that log | 1 in 5,000 |
| On a disk that stays full, the device's reserve is spent after a few deletes, while the indexes' reserves are whole | 9 of 300 that play three to five rounds |
| A capture log's only segment became unreadable, and the loss of its captures wasn't reported. **Not fixed** | 1 in 2,000 or fewer |
| `--lost-store` logged an old add over the capture that had reused its key | 6 in 2,000 |
| It brought back a promoted capture that had gone with its region | 2 in 2,000 |

## Wrong guesses

- The first requests that hung were the simulator's own doing. A partition swallowed a packet for good, where TCP
  sends it again or resets. Now a healed partition does one or the other.
- An empty object as the body of a change looked like a slip that must be refused. Both of its lists are optional.
- The first full-disk scenario asked for every sync to succeed, and failed on a version that removed nothing from that
  tablet. It now deletes a record that the tablet shows. Reading that failure led to the insert before the delete, which was a real bug.
- A delete that stayed behind an insert on a full disk was put down to a step with no pack. The step had one, of up to 7 KB,
  since the insert gave other records new codes. That is more than the simulated reserve admits, and versions arrive whole.
- Scores were required to stay right under damage to an open index. A damaged anchor moves them until the check finds
  it, in 3 seeds of 2,500. That is now allowed until the next full check.
- Three seeds were kept in the tests because they had once found bugs. Any change to the workload makes them play
  something else, so they went.

## Old and new code together

The simulator links one release. For the upgrade it was also built once with a copy of 0.1.0's crates, behind adapters for the disk and the
link. Real 0.1.0 nodes and tablets then ran beside new ones, and were upgraded one by one at random restarts, among all the faults.
500 seeds passed, on 39d3a60. That build needs a second copy of the source, so it isn't kept.
