# Backups, restores and erasure

## Which version a restore jumps to

It must be above every version of a history that is lost, which by definition can't be read.

- **A fixed jump,** or a counter of restores, is in the backup too. Restoring the same backup twice
  gives the same numbers twice.
- **A random jump** isn't ordered.
- **Asking the tablets** misses those that are offline.
- **The time** in milliseconds, times 1,024, is ordered, and stays under 2^53 until 2248.

We take the highest of the time, the backup's version plus 2^32, what tablets have reported, and
`--above`. Only a wrong clock on a second restore, with no tablet heard from, needs the operator.

## A plain copy isn't a backup

The plan was to tell operators to use any copying tool. But a tool walks names in its own order, and
can copy a region's log before a later edition of it. New writes would then fill slots that the
publisher believes it has read, and never be published. `cellsync backup` copies what refers before
what is referred to, and starts a region again if its floor moves meanwhile. `restore` refuses a copy
whose editions are ahead of its log.

## One retention for the log

Erasing a deleted record's bytes and keeping the feed could have had a retention each. That needs
bodies to be rewritten, or stored apart by kind. With one retention, a slot is simply deleted once it
is old and published. The price is that a held capture that nobody promotes is gone after 30 days,
and that a deleted record lingers as long.

The oldest slot to keep is found by reading forward. Bisection would be quicker, but one slot from a
node whose clock was in the past would make all before it look old.

## An import that was confirmed and empty

The simulator jumped a calendar, staged parts expired between an import's check and its log entry,
and the import answered 200 with none of its records. The log holds only the parts' names, so it
can't confirm an import alone. The answer now waits until the publisher has shown that it took them.

## What a backup doesn't know

A restore brought back a revoked tablet, a revoked key and a deleted record, and the manual only said to do those again. Now it
reads them from the lost store, or refuses.

- **Comparing the two stores' records** finds every removal, but reads every region twice, and misses a held capture.
- **Replaying all of the lost log** is no restore: it repeats the bad write that the operator is going back from.
- **Replaying its removals** reads only what came after the backup. We do this.

Four things were wrong in the first version, and the simulator found or foresaw the last two.

1. A mass delete that the lost history had rolled back was carried over, which lost live records. The removals are now walked
   backwards, and a rollback skips those that it undid.
2. Carrying only revocations would send a reassigned tablet back to its old region, at 12 hours of download, and lock out an operator
   who had rotated the admin key. All of the devices and keys are carried.
3. The search for the last common slot took the slot under the higher floor for common. It now proves that by the next slot's parent.
4. A tablet sends its recent captures again after a restore, so an add came after the carried delete of it. The restore now logs such a
   tablet's uploads itself, in their order with the deletes.

That replay then failed 8 seeds of 2,000. Six lacked a capture whose key had been deleted and used again. We guessed that a carried
delete raced the tablet, and removed the needless deletes, but the seeds still failed. A trace of both logs showed that no delete was at
fault. A tablet that sends its writes again leaves out the adds that it has deleted, and the replay logged such an add over the newer one.

- **Leaving out every add that was later deleted** needs no look at the restored log, but the feed would lose those captures.
- **Leaving out the whole frame** strands the frames that wait for it, and the other writes in it.
- **Leaving out a write only if the restored log has a later one of its id** costs nothing on a stopped cloud. We do this. On a running
  cloud a tablet can still send that later write between the look and the replay, which is why the manual stops the nodes first.

In the other two, a promoted or overwritten capture had gone with its region, and its tablet showed it again. Such ids now count as deletes.
Reading the code found two more faults: a carried delete removed a capture that only the restored store had seen, and a second restore
repeated its deletes if it found fewer of them due.

With those fixes 7,000 seeds passed. Once two more kinds of fault were played, seed 1158 failed: a record was replaced at version 4, backed up
at 7, and rolled back to 3 in the lost history. The restore repeats that rollback, as it should, but the check lets nothing return that the
backup had replaced. The kind stays off by default until that check is replaced by one that follows the rollback.
