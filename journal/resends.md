# A resend counts as earlier than the restored store's admin writes

## The problem

After a restore that loses writes, tablets send theirs again. Each came before all that the back office has written to the restored store, and must not undo it.
The floor of the times says so for most writes. Independent tests found those that it misses: a patch, a write that a snapshot took before its restore, and any write against a tablet of 0.2.0.

## The options

These were weighed on paper.

| Option | Verdict |
| --- | --- |
| Give a patch a timestamp, and have the publisher apply it over a lower add | A node of 0.3.0 would replay the same log to other records. |
| Log the patch as an upsert at the floor | It keeps the old vector, which the tablet had deleted. |
| Have the restore stamp a snapshot's writes anew | Nothing in the snapshot shows where the two histories parted. Its earlier writes would beat the corrections that followed them. |
| Give 0.2.0's resends a time under the floor | It mends one case, and a held capture's receipts would come in the wrong order. |
| **Log the admin write again, in the resend's own slot** | We do this. It uses the entries that there are, and no version has the resend without the repeat. |

The node finds the admin writes by the index of ids, and [passes over earlier repeats](bugs/second-loss-repeats-an-old-delete.md). The commit checks the slots that came meanwhile, as a promotion's does.
The first version left imports out, and so put an earlier patch over an import's row. An import's ids are now read wherever its timestamps don't settle the matter.
A later restore [keeps a repeat with its resend](bugs/whole-restore-drops-a-repeat.md), though it drops the lost store's other upserts and patches.

## Which writes are resent

When a tablet first hears of a new floor, it notes which of its writes the cloud may have had.

| A write that is | May have been sent |
| --- | --- |
| Confirmed | yes |
| Not yet final, or of this open and carried by no request that could be logged | no |
| A delete after the last confirmed write, or an add that waits behind it | no |
| Any other | yes |

An upload has the writes of one loss, or none that were sent, and says which. For a tablet of 0.3.0, all under the floor count as resent, except against a patch.

The tablet also names the store's time in the lost history's last reply, if that history had confirmed a write which this store lacks. The two had parted by then. Every slot of a later time is therefore the snapshot's own, and none from before the parting is.
It does so for the writes up to the last confirmed one, and for [those that it has sent and had made by that reply](bugs/unanswered-correction-undid-a-snapshots-delete.md).
Comparing a slot's date with the write's own time would instead let an earlier delete beat a correction that was made offline.
After a reboot, a snapshot's time lags by its whole age. So the tablet also names [the latest date that the lost history had shown it](bugs/resends-undo-a-snapshots-writes.md).

Lastly it names the adds that were held, and those are held again whatever the backup's mode is. All others take the region's present mode, as [a token must not share by its own word](bugs/false-resend-is-shared.md).

A frame of 0.2.0 has no time, and [no rule for it is exact](grafting-a-lost-store.md#could-no-design-do-better). But such a tablet sends in order.

| Its write | Counts as |
| --- | --- |
| Up to the last confirmed one, if a poll has named that | resent, which is certain |
| After it has polled with nothing pending | new, which is certain |
| Any other add of an id that only the back office has written, since the restore | resent, as the back office knew the id |
| Any other | new |

A tablet with unsent writes uploads before it polls, so only the last two rows apply to it. Its lost correction then still undoes a repeated delete.
The first version counted all as resent until the tablet had caught up. The random test of snapshots showed that this undid a tablet's new delete.

## What is left

A tablet of 0.3.0 or earlier [names neither a time nor a mode](bugs/old-tablets-resends.md).
A final add that got no reply, or whose open ended first, counts as sent though it may not have arrived.
A rollback to a version before the resend undoes the repeat, and keeps the resend.
