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

At first salvage listed every rollback and deleted region. The simulator then refused sound restores in 2 of its first 100 seeds that mix operations:
a node that merely starts on a snapshot may log an epoch or padding, and that is a fork too.

## Repeating the snapshot's own writes

Salvage first left a snapshot's upserts, deletes and patches to their timestamps. Those were stamped without the lost captures, so a capture that was salvaged or sent again undid them, with no error.
Now the restore logs such a write again wherever a lost write follows it and no new write of a tablet does.

| The repeat's time | Verdict |
| --- | --- |
| The new history's floor | It would also beat what a tablet has written since and not yet sent, and a restore that loses nothing sets no floor. |
| **The highest time of the id's lost writes** | It beats just those. |

If both stores were live at once, a capture may have reached the lost one after the snapshot's write. Only dates could show that, so the write wins there too, and the capture stays in the feed.

## One order for a snapshot that was written to

Salvage still refused a lost rollback or deletion once the snapshot had a write of its own, and left a resent capture over an import, and in the snapshot's mode. Closing the cloud sooner can't end that:
a 0.2.0 tablet shows no witness, and nor does one that never got its reply. The rule is now that the lost history comes first, and that a write of both stores counts as the lost store had it.

| Way to get there | Verdict |
| --- | --- |
| Void the snapshot's slots, graft, and log them again | It would remove every rule of yielding. But it needs the fork's version, which is collected after 8 days, and feeds captures twice. |
| Make the rollback or deletion whole, then repeat what it undid | Between the two steps, confirmed writes are missing and deleted records are back. |
| **Have both yield to later writes, as a lost delete does** | The publisher had a bounded rollback already, for 0.2.0's logs. A deletion becomes one delete of every older id. |

The first two were weighed on paper. The random test then found that a deletion with no id left to delete was made again by a second run, and that a delete which the snapshot had rolled back must still end a held capture.

## Taking back a capture that a snapshot has shared

The restore first held such a capture again by deleting its id, which lost the record that the capture had replaced. The random test hid that, as its tablet deleted each key before a held add.

| Way to get the record back | Verdict |
| --- | --- |
| Log the older record as an upsert | A later rollback undoes the upsert and keeps the capture. A graft drops it. |
| A bounded rollback for each upload | It also undoes any rollback that the snapshot has made since, and takes a snapshot for each upload. |
| **The publisher replays the id's writes without the capture** | It does so again in any rollback that reaches back past that point. |

The first two were weighed on paper. Without its delete, the random test then failed on its first seed: a lost deletion had spared an id because the snapshot's shared copy stood there, so the replay brought a deleted record back.
Such a copy now counts as held from the start of the salvage.

A real tablet of 0.2.0 still didn't find the capture, since its receipt said "shared", and no later receipt revives one. The publisher now splits that receipt. That alone changed nothing: a tablet that had synced with the
snapshot held a true version, and so never read its receipts again. Its next step now starts them over.

## An earlier lost store after a later one

The simulator's seed 2008636 ran an old restore again on a store that had since merged a newer lost store. A merge logs settings as the restore's own, and those gave way to any lost store. So a region went back to sharing its captures.
A direct test showed the same for the default mode, assignments and a deleted region. A history now names the newest one that was merged into it, and an older lost store changes no setting. The restore says so.

## A graft that a running node cut into

A node that runs on a snapshot can take the first slot of a graft that was interrupted. The slots after that then break the chain. In the control log, this kept the `restore` command itself from starting, for good.
The command now removes them first, and the error names it. Nodes don't remove them: of two that did, the slower would remove new slots.

## A graft that a collection overtook

A restore that paused before its graft could find the graft's first slot free because it had been collected. It took the log's later slots for those of an unfinished graft, and removed them.
A sweep of pauses found it. A graft and its clean-up now check the log's floor.

## Could no design do better?

**A record that a wrongly shared capture replaced is gone** once the version before that capture is collected, after 8 days. The lost store may still have it, but nothing reads it there. The restore lists these ids.

**A 0.2.0 tablet's resent capture can't always be told from a new one** once the lost store is gone. In one history, the lost store logs a capture and its reply is lost. After the restore the back office deletes the id, and the tablet sends the capture again.
In the other, the tablet first makes the capture after that delete. Its frames have no time, its stream's id is random, and it has heard no confirmation in either, so the cloud gets the same bytes. One history needs the delete to win, and the other the capture.
At first the capture won, as a delete can be repeated. [The delete now does](resends.md), until the tablet has caught up.

A second reader tried to refute that against 0.2.0's source. Its stream ids and generated keys are random bytes, its generation is a counter, and none of its messages has a time.

| Attempt | Result |
| --- | --- |
| Read a poll's last confirmed write, its count of pending writes, or its last error | That identifies some resends. A tablet that has heard nothing, and was offline until after the delete, sends the same in both histories. |
| Hold its uploads until it has polled, or hand it a marker at the restore | It can have made the capture before it first hears from the restored cloud. |
| Let a delete beat whatever the tablet first sends after the restore | This does stop the resend. But it drops a new capture that was confirmed, where a delete could have been repeated. |
| Let a delete beat any capture whose key is 24 hex digits, as a generated one is | The back office can't know a random key before its capture exists, so this is right for all generated keys. But an app's own key may look the same, and an app corrects a capture by adding its key again. |
| Have the back office say that the delete is a repeat, and name the content that it deletes | The two histories above then differ, as the second has no capture to name. It errs only if the app has added the very same content again. |

So the argument proved less than it seemed to: in its second history the delete repeats nothing, and it overlooks what the back office knows. **A design could stop nearly every such resend.**
What stands is that none is exact. Let the lost store have both the capture and its delete. A tablet that never heard of either sends the capture again, and one that was imaged again or has
forgotten both may add the same key and content anew. The last two designs were not built. One guesses from a key's spelling, and the other is a new option that replaces one step of the operator with another.

**The collection's id is not really gone** when a backup is older than a first write that a release before 0.2.0 took. The backup lacks it, but every tablet's token has it, and a restore could be given one. That was not built: the
tablets refuse clearly, nothing is lost, and such a backup has no records. It is among the [steps of an upgrade](../docs/operations.md#upgrade).

**A region that such a release named and never wrote to** does leave the same bytes as one whose log was lost before anything was published. Reporting it is all that can be done.

## Each case of a restore

A graft ends at a slot that is damaged in both stores. No graft is possible if the copy has taken writes of its own, or is older than the lost log's retention.
The restore then *salvages* what it can read, as new entries:

| In the lost log | Becomes |
| --- | --- |
| A tablet's write | The same write, with its id, timestamp and mode |
| A delete, or a write of a 0.2.0 tablet | The same write, unless the restored store has written that id since. An add then only joins the feed. |
| Settings, assignments, tokens and keys | The newest readable ones, except where an operator has chosen others in the restored store. What either store has revoked stays revoked. |
| A rollback, or a deletion of the region | The same change, which spares the ids that the restored store has written |

Salvaged writes count as earlier than the restored store's own. But if a snapshot is older than the control log's retention, assignments and settings that were made on it give way to the lost store's.

Last, a new history begins, and every region jumps to a version above any that was issued: about 1,024 times the Unix time in milliseconds.
If writes may have been lost, all later timestamps start above that number too, so a capture that is sent again undoes no later write.
[Another rule](resends.md) covers the writes that no timestamp orders.
