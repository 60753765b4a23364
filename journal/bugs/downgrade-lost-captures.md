# An earlier release lost captures in a folder that was recovering

## How it showed

c35b7ec opened an ordinary folder of today's rightly. In one with absent writes it lost all 20 unsent captures. In one with
writes in doubt it took the ledger for lost, and showed a deleted capture.

## Cause

The ledger had new fields and states under the old format number. Earlier releases skip the fields, and can't decode the states.

## Fix

A ledger that has unreadable, absent or stepped-over writes is sealed as format 2, which earlier releases refuse.

## What lost

Using format 2 always would stop every tablet from going back.

## Test

`a_ledger_has_a_format_that_earlier_releases_refuse_only_once_writes_are_out_of_reach` in the field tests.

## Cost

Such a folder can't go back until those writes have been forgotten.
