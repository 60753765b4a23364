# An unreadable capture stopped being pending after a week

## How it showed

A week into an outage of one segment, the status said `pending: 0` and soon listed no damage, though the cloud lacked its
captures.

## Cause

The end of the frequent retries was also taken for a verdict, as if the bytes had been destroyed.

## Fix

Only destroyed bytes, a confirmation or a delete end `pending`. The damage stays listed meanwhile. The week ends only
the frequent retries and the failure of each open's first sync.

At first it also ended `complete: false`, so that a bad sector wouldn't mark a tablet for good. Reading the code against the
promises showed that to be a wrong answer. Answers now stay incomplete until the capture is read, destroyed or deleted, or
`keep_captures` newer ones are confirmed. An empty file in the place of a missing one counts as destroyed.

Adds that the ledger never saw weren't counted at all. A stretch of them now counts in full where later writes give its length,
and as one at the end of the log. Counting those exactly would take a second sync for every add.

An independent tester of the tablet then found complete answers while the newest segment wouldn't open, since an unknown size
counted as no longer than before. Answers are now incomplete then. Nothing is counted as pending, as there may be nothing.

## Test

`writes_that_have_been_out_of_reach_for_weeks_stay_pending_and_outlive_a_wipe`,
`a_sector_that_stays_bad_fails_one_sync_of_each_open_and_is_pending_until_it_is_deleted`,
`a_tablet_that_lacks_an_unreadable_capture_is_still_incomplete_after_a_week` and
`unreadable_adds_that_the_ledger_never_saw_are_pending` in the field tests.

## Cost

Writes whose keys an open never learned stay pending, and keep answers incomplete, until their file is back or replaced, since
no delete can be matched to them.
