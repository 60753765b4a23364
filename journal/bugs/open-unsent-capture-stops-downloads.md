# A new tablet's capture keeps it from downloading while the store only reads

**How it shows.** A new tablet saves a capture before its first sync, and the bucket refuses writes. The tablet gets 503 and installs nothing. Release 0.4.0 does the same.

**Cause.** It has not been traced. The refused writes are under `regions/`, probably for the survey that comes before the download.

**Test.** `tests/faults/cloud/unsent_capture_keeps_downloads_from_a_frozen_store.py` is expected to fail.
