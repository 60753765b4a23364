# Refusing the nodes of 0.2.0 and 0.3.0

**The problem.** About 1,000 lines served only to let those nodes run beside newer ones: the writers of store format 3, the delayed switch to format 4, deletes that were logged again
after a region's deletion, and notes of how far each feed had been read. Without that code, a node of 0.3.0 would undo deletes, miss a closed cloud's revocations and promote the wrong capture.
So it must be refused in both orders. But 0.3.0 reads format 4, and 0.4.0, which has to run beside this release, reads no later one.

## Options

| Option | Refuses an old node from | Costs |
| --- | --- | --- |
| A format 5 with the content of 4, switched to a day after the last node of 0.4.0 | A day after the upgrade has ended | The whole delayed switch stays, and the nodes can never go back to 0.4.0. |
| **The bar, in every store** | The first start of this release | One write at each start. |

Only the second was built. The *bar* is the unreadable `unfinished-update` that 0.4.0 [put up in a closed cloud](bugs/old-node-let-a-closed-clouds-key-in.md). Release 0.3.0 stops at it, and 0.4.0 ignores exactly those bytes.
A node now writes it at each start, and a restore before it begins a history. A backup has none, so the release that made it can still restore it.

In the other order, a node that starts reads the heartbeats, and refuses if one from before 0.4.0 changes. A node at rest beats only every two minutes, so a killed one delays the start for up to 130 s,
unless the new node has its address. A store of 0.2.0 or earlier needs no switch any more: its next slots are in format 4, and the first names its history. That slot stops 0.2.0.
Both orders were tried on the released commands of 0.2.0 and 0.3.0: each refusal came within two seconds, and no record was lost.

## What the bar doesn't do

- The refusal of 0.3.0 is in its own words, which speak of a backup's unfinished update or of format 5. No object could make it name the upgrade.
- It stops no node that is running already. One that is paused for as long as the new node waits looks dead, and no design could tell it from a dead one. Format 5 would have stopped it only after a day.
  The status names such a node once it beats again, and the upgrade's steps say to stop it.
- A node of 0.4.0 removes the bar when it finds a doubted store whole. The next node to be upgraded puts it back.

## Beside 0.4.0

Release 0.4.0 compares version strings, so it takes this one for 0.3.0 in four places. Each is the more cautious path:

| Call through a node of 0.4.0 | What it does beside another release |
| --- | --- |
| A revocation in a closed cloud | It logs the revocation at once, as well as keeping it under `revocations/`. |
| The fence after that | It fences every log, as this release always does. |
| An enrolment | Its token doesn't count the name's wipes, like one of 0.3.0. A repeat at this release gives the same token. |
| An import | Its times beat all that a tablet has logged, so it also beats that tablet's older, unsent capture of an imported id. |

`tests/faults/upgrade/nodes_of_0_4_0_run_beside_this_release.py` makes revocations, enrolments, deletes, imports, rollbacks, backups and restores through each release, and checks them through both.

Three things stay only for 0.4.0: the heartbeat's `format` and `spares_restores`, which its restores read, and `Backlog::fingerprints`. Without those fingerprints, its deletion of a region would beat a tablet's unsent captures.
The notes under `regions/R/read/` are no longer written or read, and a few bytes of them stay in an older store.
