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

A calendar that was stepped forward before each of eight opens still looked like eight days. So each poll's `Date` now
checks the time since the last: what the tablet counted while it was closed, and the cloud didn't see pass, is taken back.
A wrong date in the cloud can only keep originals longer.

With no sync between those opens, nothing can help. A tablet that is opened offline once a day reads the same calendar
and has the same disk, and its originals must expire.

## Test

`tablets::clocks` in the field tests.

## Cost

An idle tablet saves its state every 15 minutes, and its ledger about every 40 while anything in it is waiting to
expire.
