# The list of pending captures left out those that couldn't be read

## How it showed

During read errors, `list` with `pending` gave 9 of 20 pending captures, or none, while the status said `complete`.

## Cause

It read ids and payloads from the log, and skipped each write that it couldn't read.

## Fix

It takes those from the index of captures. One that the index lacks too is still left out, and is not searched either.

## What lost

Failing the call, as `get` does, would let one bad sector hide all the other pending captures.

## Test

`pending_captures_are_listed_while_their_originals_cannot_be_read` in the field tests.

## Cost

A page that meets such a write lists the device's own records up to it.

## Later

The simulator showed a list that was longer than the count. The count left out a write that had been found destroyed, and the list had it if the next read succeeded. The two now
go by the same rules: `a_capture_that_was_found_destroyed_is_listed_only_if_it_counts_as_pending`.
