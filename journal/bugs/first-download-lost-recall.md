# Searches during a large first download lost recall

## How it showed

A tablet had all of 400,000 vectors in wide clusters, and was making its leaves. Its searches were reported to get a recall of 0.87 to 0.92.

## Cause

Past 250,000 rows, an incomplete replica was searched *provisionally*, to a ceiling of 100 times the root of its rows. No calibration stood behind that
number, and a first load's leaves are quick ones with no spilled copies. The answers said that they were incomplete, but that is about
which records they cover.

## Fix

Provisional searches are gone. An index with no valid calibration is scanned whole, whatever it is waiting for. A larger fixed ceiling would
be another guess, and [a third of the index](../search-budget.md#what-went-away) had proved no quicker than all of it.

## Test

`a_first_load_is_scanned_whole_until_it_has_a_rough_rule`. It can't fail on the old code in the way that the tablet did, since the fix removed the
call that asked for a provisional search.

## Cost

Until its first rebuild ends, a search scans every row that has arrived. On a full tablet that is 2,000,000 codes where it was 141,000.
