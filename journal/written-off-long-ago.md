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

## What lost

Where the older release went on uploading the same stream, the mark has passed the dropped writes, and the dates that
could tell them from expired ones are gone. Sending them all would double up to half the log of every healthy tablet.
An add also stays forgotten if a later write has left the log, since that may have been its delete.

## Test

`adds_that_were_dropped_before_the_retention_are_logged_again_only_if_the_cloud_lacks_them` in the device's library. Its
neighbour for the middle of a stream is expected to fail.

## Cost

That one open reads the segments that have expired writes, and the ledger lists those until the first sync.
