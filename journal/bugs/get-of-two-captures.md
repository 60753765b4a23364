# `get` mixed two captures

## How it showed

While another thread deleted a key and added it again, `get` gave one capture's payload with no vector, or with the
other's.

## Cause

It took the payload from a view, and later the write's number from the table.

## Fix

It takes both under the lock that views are published under, and starts again if the write is forgotten before it is
read.

## Test

`keys::get_gives_one_whole_capture_while_its_key_is_deleted_and_added_again` in the device's tests.

## Cost

None.
