# Fewer reads of the store for a fleet

## Problem

The full fleet made 2,950 `GET`s a second, and 2,680 with almost no upload left. The target is 2,000.

## What causes which call

A fresh read of a log is three `GET`s: the next slot, the floor, and the slot that it ends with. This count is from the code, and the rates are worked out for 13 nodes and 300 regions.

| Event | Calls, which all who wait share | `GET`s a second | Now |
| --- | --- | ---: | --- |
| A commit | a `PUT` and three `GET`s, or two and a `LIST` if polls share it | about 1,500 | A busy node makes 25 a second in place of 50, but still about two for each busy region. |
| An ordinary poll | a read of the control log, and one of the region's with a `LIST` | about 900 | A cut no longer causes one. Those of older tablets are paced as commits are. |
| An upload, a poll or a download | a read of the control log, with at most 60 ms between two | about 600 | The same. Appointments and resumed polls trust a read of up to 0.5 s ago, which a revocation waits out. |

**I let captures trust such a read too, and took that back.** A late upload then made a region that had just been deleted anew, in the collection's former mode, and so shared what should have been held. `a_late_upload_to_an_unaware_node_makes_a_deleted_region_in_the_collections_mode` showed it. It would take a deletion that waits as a revocation does. No call of a read could go: each notices another way in which a store can lose a slot.

## Resuming a hold

A trial simply held the poll again after a cut. It saved 63% of an idle fleet's calls, but could delay a delete by ten minutes:

- **The tablet may come from a lost writer,** and the next node's memory may lack that writer's last commit. So the node holds a resumed poll at once, and then reads the log. It does so at most every 2 s for a region, which bounds how much later than an ordinary poll it finds a lost writer's change, or a store that has gone back.
- **The next node may be silent,** which a held poll notices only after 12 s. So a resumed poll gets its first zero at once, and until then has the probes and deadlines of an ordinary one.
- **A dead link would never show in the status.** So an ordinary poll follows once the cut has lasted 8 s, or if the hold lasted under 2 s.
- **A node of 0.5.0 makes no such read.** The mark is therefore part of the settings' tag, and that node answers at once, from the store.

## What it gained

On the virtual clock, four polls a second of one region took 1,572 reads in a minute, and as many resumed ones 643. Most of those are the control log's, which all regions share.
The slower pace was not measured alone. By the table, 13 nodes should now make about 2,000 `GET`s a second, so the target is at best just met, and 1,000 would need each region to commit only once a second.
