# An upgrade didn't send captures that an older release had dropped in the middle of a stream

## How it showed

Both released binaries saved 6,500 captures in three segments, and were opened and synced while one of the first two was
away. With the file back, the upgraded tablet showed its 3,000 captures as pending, synced, and sent none. Eleven other
histories, with read errors, missing files and lost indexes, came out right.

## Cause

The older release had uploaded the stream's later writes, so its mark had passed the dropped ones, which was taken to
mean that the cloud had them.

## Fix

There the mark says nothing, and the tablet uses what else it has. The ledger dates both its confirmations and its report
of the loss, so writes confirmed before that are left alone, and aren't pending. So are writes up to the last whose
record the region has. The others are logged again.

The ledger merges confirmations within about five hours, so a held capture that was confirmed just before the drop arrived
twice. The tablet now asks the cloud about each of the others. The cloud doesn't keep a stream's gaps, but its index of ids
finds the slots that would have them, and its records and receipts outlive the log.

## What lost

Sending none of them loses captures for certain.

One case can't be decided. A held capture that the back office acknowledged and left alone is erased without a trace. Whether it
arrived before the drop or never, the tablet's folder and the store then say the same of it. It is sent.

Writes that were dropped longer ago than the retention have [a file of their own](written-off-long-ago.md).

## Test

`table::absent::tests` in the device's library, and `an_inquiry_tells_the_adds_that_arrived_from_those_that_a_mark_has_passed` on a node.

## Cost

Those duplicates, and with nodes of an earlier release the ones within five hours too. Two requests for every 85 to 256 adds in doubt.
