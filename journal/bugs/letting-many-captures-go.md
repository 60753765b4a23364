# Lowering `keep_captures` blocked adds for 25 s

## How it showed

A tablet with 200,000 held captures was told to keep 1,000. Its adds waited for 25 s.

## Cause

For each evicted capture, the table looked through all uncovered writes for a delete of its key, under the state's lock.

## Fix

The table keeps the number of each delete whose key was written again, so that is one look-up.

## Test

None of its own, as no test asserts a speed.
`a_delete_holds_in_a_region_that_was_left_and_comes_back_from_an_older_bundle` covers the rule.

## Cost

An entry of a map for each such key.
