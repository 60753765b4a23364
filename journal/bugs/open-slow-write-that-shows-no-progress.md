# A slow write that shows no progress times out

**How it shows.** In a model of a store at 500 bytes a second, an upsert of 10 KB gets 503. Nothing is lost.

**Cause.** Its slot shares the wire with a publish's blobs, and gives no sign for 30 s, just as a write that hangs. The same test passes if writes show progress, as the S3 client's do. A folder's show none.

**What was tried.** The write still timed out with no copies of slow writes, with no repeats of stuck ones, and with neither. A timeout of 90 s passes, but triples the wait for every write that does hang.

**Lead.** Hold a publish's blobs back while a slot is slow.

**Test.** `a_store_at_500_bytes_a_second_moves_no_region_on_default_settings` is expected to fail.
