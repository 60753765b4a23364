# A delete skipped a former region if the new one had the id too

## How it showed

A tablet added a key in one region, moved, forgot the write, added the key again and deleted it. The first record
survived.

## Cause

A region that had forgotten writes got a delete only if no region knew the id.

## Fix

Each log lists 32 bits of the key of each add that it forgets. A delete goes to every region whose list has its key, or
whose list is damaged or was never kept.

## What lost

Sending every delete to every region with forgotten writes was tried first. It failed the test which asks that a region
gets no delete of an id that it never had. With store format 3, [every former region gets every delete](delete-missed-a-former-region.md) all the same.

## Test

`a_delete_reaches_each_region_that_may_have_the_id` in the field tests.

## Cost

4 bytes for each capture, for good, and a read of each former region's list for each delete. A former region that an
older release trimmed gets every delete, and an upload makes a deleted region exist again.
