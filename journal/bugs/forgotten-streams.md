# Uploads stopped behind 256 streams that had no write left

## How it showed

After 300 opens, promotions and ten days' rest, nothing was uploaded again, and empty requests went out without pause.

## Cause

A request names at most 256 streams, counted from the last confirmed write's. An open took the streams from the log,
also those whose writes were all forgotten, so the new stream never fitted.

## Fix

An open drops such streams. A request names only streams that have something to send or to ask, so refused or damaged
ones can't fill it either.

## Test

`uploads_pass_more_forgotten_streams_than_one_request_can_name` in the field tests.

## Cost

None.
