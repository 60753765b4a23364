# Wrong calendars expired originals early or never, and stopped the daily check

## How it showed

Ten forward steps of the calendar within a minute expired fresh originals. A calendar that had once been far ahead, or
an app that ran for a second a day, kept them for good. A calendar that started at 1970 at each boot never got a day
from the last check.

## Cause

Each forward step counted as up to a day of sleep, but only beyond the latest date ever seen. Passing time didn't make
the ledger due for saving. The check went by the calendar alone.

## Fix

While the device is open, time is taken from a clock that includes sleep and can't be set. The calendar counts only
between opens, and a step back is made up for before time counts again. The ledger is saved as its clock moves. The
state counts the open time since the last check.

A calendar that is stepped forward before each of eight opens still looks like eight days. With no sync between them,
nothing can help: a tablet that is opened offline once a day reads the same calendar and has the same disk, and its
originals must expire.

With syncs, a fix was built and worked: each poll's `Date` took back the closed time that the cloud hadn't seen pass. It was
taken out again. The report of this very bug moves only the tablet's calendar, a day before each open and sync, and demands
that the originals expire. That is the same history, so only one of the two can hold.
`a_calendar_that_is_stepped_before_each_open_expires_no_original` is expected to fail.

## Test

`tablets::clocks` in the field tests.

## Cost

An idle tablet saves its state every 15 minutes, and its ledger about every 40 while anything in it is waiting to
expire.
