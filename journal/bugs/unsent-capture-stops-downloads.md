# A tablet's unsent capture kept it from downloading while the store only read

**How it showed.** A tablet saved a capture before the first sync of an open, and the bucket refused writes. The tablet got 503 and installed nothing.

**Cause.** Nothing was installed before a survey, and a survey writes to the store. It records the date of each open that has written, and a device's first one logs an entry in its regions.

**Fix.** Once the cloud has failed a survey, a tablet takes the steps that bring no receipts, if the history is the one that it knows. [The design note](../a-store-that-only-reads.md) says why that is safe, and what still waits.

**Tests.** `tests/faults/cloud/unsent_capture_keeps_downloads_from_a_frozen_store.py`, and `crates/field/tests/field/failed_surveys.rs`.

**Cost.** None while surveys succeed.
