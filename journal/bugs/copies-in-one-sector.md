# A torn ledger and one bad sector brought deleted captures back

## How it showed

A crash tore `ledger.a`, and the first sector of `ledger.b` went bad. With no ledger, the open searched every capture in
the log, also those whose deletes it had acknowledged.

## Cause

Both copies in a small file lay in one sector.

## Fix

The second copy starts at the next multiple of 4 KiB. An open rewrites files that have the old layout. A disk with no
room for the padding gets that layout until its next save.

## Test

`a_torn_ledger_and_a_bad_sector_in_its_twin_revive_no_deleted_capture` in the field tests.

## Cost

4 KiB more for each file of a ledger, the identity and the state.
