# On a full disk a tablet searched only its newest captures

## How it showed

With no index of captures and no room for one, a tablet searched 21,845 of its 30,000 unsent captures.

## Cause

The memtable takes 32 MB, and nothing else searched captures that the index lacked.

## Fix

A view names where the others lie in the log. Searches, `get` and `list` read them from there.

## Test

`captures_that_fit_neither_the_index_nor_the_memtable_are_read_from_the_log` in the device's tests.

## Cost

Until the index is built, each search reads those captures from the disk, and each write lists them again. Such answers
used to be quick and incomplete.
