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

A calendar that is stepped forward between each of eight opens still looks like eight days.

## Test

`tablets::clocks` in the field tests.

## Cost

An idle tablet saves its state every 15 minutes, and its ledger about every 40 while anything in it is waiting to
expire.
