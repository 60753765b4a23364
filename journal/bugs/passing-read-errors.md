# A read error that passed made a tablet give up intact captures

## How it showed

A tablet's log gave read errors, or was away, during one sync or one open. None of its 20 unsent captures was ever
uploaded, and `pending` was 0.

## Cause

A failed read was a verdict, in four places. An upload marked the write as damaged and never tried it again. An open
that missed writes saved the ledger without them, so later opens dropped them. Building the index evicted the capture.
And compaction copied a segment without what it couldn't read.

## Fix

A read now fails as *unreadable* or as *destroyed*, and neither is final. Uploads still step over the write, since a bad
sector may never mend. The cloud then takes nothing under its name, so once it can be read it is logged again as a new
write. Writes that an open doesn't find stay in the ledger as *absent* runs, with the receipts that they miss. When they
turn up, the mark of their own stream says whether the cloud has them. A segment that the disk refuses is not compacted,
and a wipe overwrites its confirmed entries in place. A ledger of which the disk gives no copy fails the open, and is
not replaced.

The first open of an older release's folder takes back what that skipped or dropped.
[Another file](written-off-in-mid-stream.md) has its limits.

## What lost

These were weighed, and not built. Waiting for an unreadable write lets one bad sector stop all uploads. Sending it
later under its old name does nothing, as the cloud skips whatever is below a stream's mark. Logging every returned
write again would double those whose confirmation the tablet had missed.

## Test

`tablets::unreadable` in the field tests, and `table::absent::tests` for older folders. The simulator opens tablets
while a segment is away or unreadable.

## Cost

A recovered capture reaches the feed out of turn. A write in a sector that stays bad [stays pending](pending-for-only-a-week.md), fails
one sync after each open for 7 days, and keeps its segment on the disk. The ledger has new fields and states, so
[older releases refuse it](downgrade-lost-captures.md) while it has such writes.
