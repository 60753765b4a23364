# A region that had shared many captures could not be deleted

## How it showed

With 40,000 slots of shared captures and 30 ms for a read, every attempt to delete the region timed out.

## Cause

A region may go only if its held captures are acknowledged. To learn that it had none, the deletion read every
slot after the acknowledged cursor, which a sharing region has no reason to move. Each attempt began again.

## Fix

The region's state now has the last slot that held a capture, and no later one is read. A checkpoint of an older
release lacks that field, so the slots up to it still have to be read. That search takes four ranges at a time, and notes
its progress in `regions/R/searched`, so that each attempt goes on from the last.

## Tests

`a_region_is_deleted_without_reading_what_it_has_shared` and
`a_search_for_an_older_releases_held_captures_goes_on_from_where_it_stopped`, in `crates/cloud/tests/node/regions.rs`.

## Cost

A few bytes at the end of a checkpoint, which older releases ignore. A busy region from before the upgrade may
still take several attempts, until those slots have passed their retention.
