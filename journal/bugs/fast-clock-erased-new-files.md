# A fast clock on the operator's machine erased every photo

## How it showed

In an independent test of files, `files delete --older-than-days 90` erased photos that were seconds old, on a machine whose calendar was a year fast.

## Cause

The command turned the age into a time by its own clock, and the node took any time.

## Fix

Clients send the age. The node subtracts it from the date of an object that it has just stored, and refuses a `before` that is over 2 s ahead of that date.

## Test

`a_time_that_is_ahead_of_the_stores_clock_is_refused`, and `tests/faults/files/fast_clock_erases_new_files.py`.

## Cost

Three calls of the store for each page. A folder's clock is still that of its machine.
