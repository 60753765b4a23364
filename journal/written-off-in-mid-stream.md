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

The ledger merges confirmations within about five hours. So if the older release had confirmed a held capture, dropped
it and uploaded more, all within that time, the capture arrives twice, also if the back office has deleted it since.

## What lost

Sending none of them loses captures for certain. Asking the cloud which writes it has would need a new message, and it
doesn't keep the gaps.

Writes that were dropped longer ago than the retention have [a file of their own](written-off-long-ago.md).

## Test

`table::absent::tests` in the device's library.

## Cost

Those duplicates.
