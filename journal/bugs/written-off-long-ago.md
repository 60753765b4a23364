# An upgrade left out captures that had been written off over a week before

## How it showed

c35b7ec opened a folder while its log was away, and was then used for 11 days. With the file back, the upgraded tablet
sent none of its 20 unsent captures.

## Cause

Forgotten writes older than the retention were all taken for expired ones. The fear was that a region which is deleted
and made anew has no marks, so that erased captures would return. That was wrong: a delete keeps the marks.

## Fix

The first open of an older folder takes back the expired writes that are still in the log, without searching them or
counting them as pending. Those above their stream's mark are logged again, and the others are forgotten again.

Where the older release went on uploading the same stream, the mark has passed the dropped writes, and the dates that
could tell them from expired ones are gone. But that release removed a closed segment as soon as it had forgotten all of it, so
one that is still there was out of reach. The tablet [asks the cloud](written-off-in-mid-stream.md) about the adds of such a segment.

## What lost

Adds that were dropped from only a part of a segment, as at a bad sector, look just like expired ones. Asking about them all
was weighed. The cloud has no trace of a held capture that it has erased, so that would double up to half the log of every
healthy tablet. For held captures nothing can tell the two apart. For shared ones the cloud could, but every upgraded tablet
would ask about thousands, and any gap in the cloud's answer would bring deleted records back.

Asking about them all was later built and run. The expected failure passed, and `adds_that_were_dropped_before_the_retention_are_logged_again_only_if_the_cloud_lacks_them` failed, since writes that the marks
had settled now waited for an answer each. That test's ledger is also a sound tablet's, and an independent tester showed the doubles for real, [even with whole segments](upgrade-took-back-sound-writes.md).
Sending none that the cloud may have erased stopped the doubles, but lost captures, and was undone.

## Test

`adds_that_were_dropped_before_the_retention_are_logged_again_only_if_the_cloud_lacks_them` and
`adds_that_were_dropped_in_the_middle_of_a_stream_before_the_retention_are_logged_again` in the device's library. Their
neighbour for a part of a segment is expected to fail.

## Cost

That one open reads the segments that have expired writes, and the ledger lists those until the first sync.
