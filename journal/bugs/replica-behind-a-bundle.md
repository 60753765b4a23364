# A replica that had gone back behind a bundle was searched

## How it showed

A tablet with an unsent capture was seeded twice, and then its `index/` went back. It returned a record that the second
bundle had deleted.

## Cause

The test for a replica that is behind looked at the receipts' version, and not at the seeded one.

## Fix

Both count, wherever the device asks what it has acknowledged.

## Test

`a_replica_that_goes_back_behind_a_bundle_is_not_searched` in the field tests.

## Cost

None.
