# A list of files skipped most on a bucket with no order, and failed on Python 3.10

## How it showed

An independent test of public reports got 10,405 of 30,000 files from a bucket that doesn't list by name. On Python 3.10, `Cloud.files` raised for each file of a folder.

## Cause

A page stopped at the first name past its end, on any bucket. A folder's dates have nine decimals, and that Python reads six.

## Fix

A page stops early only after 1,000 rising names, and never once the node has seen one fall. It drops names that aren't past `after`. Times are cut to microseconds.

## Test

`tests/faults/files/files_list_skips_files_on_a_bucket_that_lists_in_no_order.py` and `python_3_10_cannot_list_files.py`.

## Cost

None, as a bucket sends 1,000 names at once anyway.
