# One 503 in a listing of versions stopped a node's start

**How it showed.** On a bucket with suspended versioning, a node exited and asked for a permission that it had.

**Cause.** The S3 library can't list versions, so that call goes round the client that repeats calls.

**Fix.** The call is repeated up to five times after a broken transfer, a 429 or a 5xx other than 501.

**Test.** `tests/faults/operations/one_slow_down_in_the_listing_of_versions_stops_a_start.py`.

**Cost.** A listing that keeps failing is reported six seconds later. A store that throttles for longer than that still stops the start.
