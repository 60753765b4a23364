# An unreadable capture stopped being pending after a week

## How it showed

A week into an outage of one segment, the status said `pending: 0` and soon listed no damage, though the cloud lacked its
captures.

## Cause

The end of the frequent retries was also taken for a verdict, as if the bytes had been destroyed.

## Fix

Only destroyed bytes, a confirmation or a delete end `pending`. The damage stays listed meanwhile. The week still ends
the frequent retries, the failure of each open's first sync, and `complete: false`.

## Test

`writes_that_have_been_out_of_reach_for_weeks_stay_pending_and_outlive_a_wipe` and
`a_sector_that_stays_bad_fails_one_sync_of_each_open_and_is_pending_until_it_is_deleted` in the field tests.

## Cost

Writes whose keys an open never learned stay pending until their file is back, since no delete can be matched to them.
Those that the ledger never saw can't be counted at all: they show as damage and `complete: false`, and a test that
expects them to be pending is expected to fail.
