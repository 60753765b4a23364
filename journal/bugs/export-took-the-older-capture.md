# A tablet's export took the older of two captures

**How it showed.** A tablet used a key in one region, used it again after a move, and moved once more. `export --device` then wrote the older capture, even if the newer was pending and so the only copy.
Independent testers of the core and of the clients both found it.

**Cause.** The export kept each id's first capture, and guessed that the region which the tablet writes to has the newest.

**Fix.** It takes a pending capture before a searched one, that before one that was let go, and among those the one that was confirmed last. That date is only as good as the calendar and the ledger's stamps,
but the cloud has confirmed both such captures.

**Test.** `an_export_has_the_latest_capture_of_a_key_that_was_used_in_two_regions`.

**Cost.** An export holds the tables of all its regions in memory together.
