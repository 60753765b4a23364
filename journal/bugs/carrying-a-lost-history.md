# How a restore carries a lost history over

The first `--lost-store` made a plan of a region's end state: one rollback, a set of ids to delete, and the uploads of those tablets
that had a delete. Eight bugs came from that plan, each with a file of its own. It left tablets to send the rest again, logged every
delete as the back office's, remembered itself only by request ids, and decided against a log that could move.

| Option | Verdict |
| --- | --- |
| Mend the plan, case by case | Its order of writes was already kept by hand in four places. |
| Copy the lost slots as they are | That repeats the bad upsert that the operator is going back from, and can't follow writes that the restored store has taken. |
| Replay deletes and rollbacks as they were, with versions mapped | It publishes a mass delete only to undo it, and the map has to survive a crash. |
| Refuse to run beside nodes | A resting node can't be told from a snapshot's heartbeat, and nodes may have run before the command anyway. |
| **Replay in order, and decide each commit against one head** | We do this. |

These were weighed on paper.

One reader turns either log into *acts*: who did what to which id. Promotion uses it too, and both ask one type what rollbacks have undone.
Each write of the restored store gets a *place* in the lost order: a tablet's write has the place where the lost log took it, and any other
comes after all. A lost act takes effect only as far as no write with a later place has its id. Each commit records the lost slot that it
reaches, in the region's state, for good.

Three things needed new kinds of entry, and so store format 3.

- **An overtaken upload** joins the feed and changes no record. Logging it as held was my first idea, but `promote` would then have revived it.
- **A removal in two halves.** A rollback brings back a record and not a held capture, and a new held capture replaces the one and not the other.
- **A rollback that spares later writes.**

I also planned to find missing writes by the streams' marks. A tablet that sends its writes again leaves out those that it no longer has, so its
mark passes them. The restore compares the runs of the two logs instead, logs the missing ones out of turn, and puts the mark back.

**What it costs.** The lost log is read twice, with all its uploads, and those are stored again. The restored store is switched to format 3.
If the lost history deleted a region that the restored store has written to since, the region stays and loses its older records one by one, so
its old feed and versions expire only with their retention. After a part that can't be read, a working tablet's later uploads are left for it to
send, or it would never send the unreadable ones.
