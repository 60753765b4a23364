# A restore grafts the lost log, and drops its upserts on reading

`restore --lost-store` used to replay the lost history into the backup as new entries. The two logs then differed for good, so the next restore of
another backup had to merge two writable histories, and it ordered them by their slots' dates. That took 2,123 lines. One misdated write still made it
bring deleted records back, and five rows of the known issues were its own.

| Option | Verdict |
| --- | --- |
| Keep the replay, and give every write a timestamp | Ids of no device and the writes of 0.2.0's tablets have none. Each restore still forks the log. |
| Copy the lost slots and publication, then roll back while keeping deletes | The log stays one chain. But a 0.2.0 tablet would get a receipt for each lost promotion, and stop searching that capture for good. The backup's version may have been collected, and so may the parts of an import that is published only to be undone. |
| **Copy the lost slots, keep the backup's publication, and read those slots without their upserts** | We do this. It needs no new kind of rollback, no import's parts and no epoch. Lost rollbacks and deleted regions replay as they are. |

These were weighed on paper.

A copy now takes no write, so its logs are prefixes of the lost ones, and every backup stays a prefix of the restored store. The code for a backup of a
replaced history, for a rollback across an earlier restore, and for dates all went.

Dropping on reading is only right if no node publishes a grafted slot before it knows of the rewind. A flag beside the log would cost each publish a read,
and a paused node could miss it. So a graft stores its first slot last: a reader stops at the first gap, and sees all or nothing. The price is that an
interrupted graft leaves slots beyond the end, which look like damage. A note names them, and the next restore removes them.

The versions of the lost time are published again with other records than they first had. So a rollback to one is refused, and a tablet from before the
restore compares cells instead of stepping through them.

## Salvage

Beyond a hole, or where a snapshot has taken writes, the rest is logged anew. Timestamps order the tablets' writes. For the others, a write of the
snapshot counts as later than the lost log until that log turns out to have the very same write. That one rule replaced the places, the arrivals and the
dates. It also makes a second run repeat nothing, with no record of progress, since a salvaged write is found in the log by its name.

It gives up two things that the replay tried, both on a snapshot that was written to. A lost rollback or deleted region that could undo such a write is listed and not repeated.
A capture that was sent again keeps the snapshot's mode.
Nodes now close the cloud when they learn that its store has gone back, which leaves little time for such writes.

At first salvage listed every rollback and deleted region. The simulator then refused sound restores in 2 of its first 100 seeds that mix operations:
a node that merely starts on a snapshot may log an epoch or padding, and that is a fork too. Both are now repeated if they undo nothing of the snapshot's own.

## Repeating the snapshot's own writes

Salvage first left a snapshot's upserts, deletes and patches to their timestamps. Those were stamped without the lost captures, so a capture that was salvaged or sent again undid them, with no error.
Now the restore logs such a write again wherever a lost write follows it and no new write of a tablet does.

| The repeat's time | Verdict |
| --- | --- |
| The new history's floor | It would also beat what a tablet has written since and not yet sent, and a restore that loses nothing sets no floor. |
| **The highest time of the id's lost writes** | It beats just those. |

If both stores were live at once, a capture may have reached the lost one after the snapshot's write. Only dates could show that, so the write wins there too, and the capture stays in the feed.

## A graft that a collection overtook

A restore that paused before its graft could find the graft's first slot free because it had been collected. It took the log's later slots for those of an unfinished graft, and removed them.
A sweep of pauses found it. A graft and its clean-up now check the log's floor.

## Could no design do better?

**What salvage gives up are open bugs.** The lost store has all that a right answer needs: it shows that a capture came before the snapshot's write, and in which mode it was confirmed. The replay used that, and 0.2.0 passed tests of all
these cases but that of a held capture which a snapshot shares. Closing the cloud doesn't cover them either, as a tablet of 0.2.0 shows no witness. `restore::written_snapshots` has them as expected failures.

| On a snapshot that was written to | The operator is |
| --- | --- |
| A capture that is sent again takes the snapshot's mode | given its id |
| A lost capture replaces an imported record | given its id |
| A lost rollback or deleted region is not carried over | stopped until `--accept-loss`, which leaves the records that it had removed |

**The collection's id is not really gone** when a backup is older than a first write that a release before 0.2.0 took. The backup lacks it, but every tablet's token has it, and a restore could be given one. That was not built: the
tablets refuse clearly, nothing is lost, and such a backup has no records. It is a limit of upgrades.

**A region that such a release named and never wrote to** does leave the same bytes as one whose log was lost before anything was published. Reporting it is all that can be done.
